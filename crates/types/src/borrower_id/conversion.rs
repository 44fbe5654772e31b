//! Converts the regular expression of a `borrower_id_format` to schemes.
//!
//! Invariant: the schemes name the same borrowers as the format did, and each text that the pattern
//! matches keeps its borrower. A pattern that leaves open whether two IDs are one borrower is refused.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use regex_syntax::hir::{Class, Hir, HirKind, Look};

use super::{
    CheckDigit, IdSchemes, MAX_BORROWER_ID_LENGTH, SchemeDeclaration,
    canonical::clean_text,
    matcher::MAX_MASK_COUNT,
    template::{CharacterSet, Element, Template},
};

/// A larger class, such as `.` or `\w`, is not a list of an ID's characters. `\d` has about 800.
const MAX_CLASS_SIZE: usize = 1024;
/// A separator in a shorter ID, as in `01.2345`, more likely delimits two fields than thousands.
const MIN_GROUPED_LENGTH: usize = 7;
const MAX_LISTED_FORM_COUNT: usize = 8;

/// The characters that one alternative of a pattern allows at each index.
type Mask = Vec<CharacterSet>;

/// A `borrower_id_format` has no equivalent schemes.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "borrower_id_format.pattern {0}. Replace borrower_id_format with templates, as in [settings.borrower_id_schemes] id.templates = [\"9{{9}}\", \"999-99-9999\"]. 9 is a digit, A a letter, X either, and #{{1,8}} a number of 1 to 8 digits whose leading zeros do not count. Declare one scheme for each kind of borrower, and only the full form of an ID that also has a short one. See docs/banks/borrower-ids.md"
)]
pub struct ConversionError(String);

impl ConversionError {
    fn from_forms<'a>(templates: impl Iterator<Item = &'a String>) -> Self {
        let forms = templates.take(MAX_LISTED_FORM_COUNT).format(", ");
        Self(format!(
            "allows the forms {forms:?}, and does not say whether IDs of two forms can be one borrower"
        ))
    }
}

/// Returns the schemes of the IDs that match `pattern` and have `width` characters.
pub(super) fn convert_pattern(
    pattern: &str,
    width: Option<usize>,
    check_digit: Option<CheckDigit>,
) -> Result<IdSchemes, ConversionError> {
    let tree = regex_syntax::parse(pattern)
        .map_err(|_| ConversionError("is not a regular expression".to_owned()))?;
    let max_length = width.unwrap_or(usize::MAX).min(MAX_BORROWER_ID_LENGTH);
    let mut masks = expand_pattern(&tree, max_length).ok_or_else(|| {
        ConversionError(format!(
            "has an assertion, a class of almost any character, or over {MAX_MASK_COUNT} forms"
        ))
    })?;
    masks.retain(|mask| !mask.is_empty() && width.is_none_or(|width| mask.len() == width));
    if masks.is_empty() {
        return Err(ConversionError("matches no ID".to_owned()));
    }
    let texts = build_templates(&masks);
    let build_error = || ConversionError::from_forms(texts.iter());
    // The spellings of one borrower have the same fields.
    let mut schemes: Vec<Vec<(&String, Template)>> = Vec::new();
    for text in &texts {
        let template: Template = text.parse().map_err(|_| build_error())?;
        let has_same_fields = |other: &Template| other.list_fields().eq(template.list_fields());
        match (schemes.iter_mut()).find(|scheme| has_same_fields(&scheme[0].1)) {
            Some(scheme) => scheme.push((text, template)),
            None => schemes.push(vec![(text, template)]),
        }
    }
    let lists_alternatives = pattern.contains('|');
    for scheme in &mut schemes {
        scheme.sort_by_key(|(_, template)| template.0.len());
    }
    let has_short_form = (schemes.iter().map(|scheme| &scheme[0].1).permutations(2))
        .any(|pair| can_be_short_form(pair[0], pair[1], lists_alternatives));
    if has_short_form
        || !schemes
            .iter()
            .all(|scheme| has_only_optional_separators(scheme))
    {
        return Err(build_error());
    }
    let declarations = schemes.iter().zip(1..).map(|(scheme, number)| {
        let declaration = SchemeDeclaration {
            templates: scheme.iter().map(|(text, _)| text.to_string()).collect(),
            check_digit,
        };
        (format!("id_{number}"), declaration)
    });
    (BTreeMap::from_iter(declarations).try_into()).map_err(|_| build_error())
}

/// Returns the masks of `pattern` that have at most `max_length` characters.
fn expand_pattern(pattern: &Hir, max_length: usize) -> Option<BTreeSet<Mask>> {
    let concatenate = |prefixes: &BTreeSet<Mask>, suffixes: &BTreeSet<Mask>| {
        let pairs = (prefixes.iter().cartesian_product(suffixes))
            .filter(|(prefix, suffix)| prefix.len() + suffix.len() <= max_length);
        (pairs.clone().nth(MAX_MASK_COUNT).is_none()).then(|| {
            BTreeSet::from_iter(pairs.map(|(prefix, suffix)| [&prefix[..], suffix].concat()))
        })
    };
    let empty = BTreeSet::from([Mask::new()]);
    let masks = match pattern.kind() {
        HirKind::Empty | HirKind::Look(Look::Start | Look::End) => empty,
        HirKind::Look(_) => return None,
        HirKind::Literal(literal) => {
            let characters = str::from_utf8(&literal.0).ok()?.chars();
            BTreeSet::from([Mask::from_iter(characters.map(build_singleton))])
        }
        HirKind::Class(class) => expand_class(class)?
            .into_iter()
            .map(|set| vec![set])
            .collect(),
        HirKind::Capture(capture) => expand_pattern(&capture.sub, max_length)?,
        HirKind::Concat(parts) => parts.iter().try_fold(empty, |prefixes, part| {
            concatenate(&prefixes, &expand_pattern(part, max_length)?)
        })?,
        HirKind::Alternation(parts) => (parts.iter())
            .try_fold(BTreeSet::new(), |masks, part| {
                Some(&masks | &expand_pattern(part, max_length)?)
            })?,
        HirKind::Repetition(repetition) => {
            let part = expand_pattern(&repetition.sub, max_length)?;
            let (mut masks, mut repeated) = (BTreeSet::new(), empty);
            for count in 0..=repetition.max.unwrap_or(u32::MAX).min(max_length as u32) {
                if count > 0 {
                    repeated = concatenate(&repeated, &part)?;
                }
                if count >= repetition.min {
                    masks.extend(repeated.iter().cloned());
                }
            }
            masks
        }
    };
    (masks.len() <= MAX_MASK_COUNT).then_some(masks)
}

fn build_singleton(character: char) -> CharacterSet {
    CharacterSet::from_iter([character])
}

/// Returns the alternatives of `class`. Each of a choice of separators is one, except that `+` tells
/// borrowers apart.
fn expand_class(class: &Class) -> Option<Vec<CharacterSet>> {
    let class = match class {
        Class::Unicode(class) => class.clone(),
        Class::Bytes(class) => class.to_unicode_class()?,
    };
    let list_members = || class.iter().flat_map(|range| range.start()..=range.end());
    if list_members().nth(MAX_CLASS_SIZE).is_some() {
        return None;
    }
    // Normalization maps the other digits of `\d` to those of ASCII.
    let is_normal = |text: String| text.is_ascii() || clean_text(&text) == text;
    let set =
        CharacterSet::from_iter(list_members().filter(|member| is_normal(member.to_string())));
    let is_field = set.iter().any(char::is_alphanumeric) || set.contains('+');
    // As a field, a space or a separator would make two borrowers of `12-34` and `12 34`.
    let separator_count = (set.iter().filter(|&member| " -.,'/_".contains(member))).count();
    match is_field {
        true if set.contains(' ') || separator_count > usize::from(!set.contains('0')) => None,
        true => Some(vec![set]),
        false => Some(set.iter().map(build_singleton).collect()),
    }
}

/// Returns the only character of `set`, if that is a space or punctuation other than `+`.
fn get_separator(set: &CharacterSet) -> Option<char> {
    let character = set.iter().exactly_one().ok()?;
    (!character.is_alphanumeric() && character != '+').then_some(character)
}

/// Writes `sets` as a template. A fixed letter is a field, since it can tell two kinds of ID apart.
fn write_sets(sets: &[CharacterSet]) -> String {
    String::from_iter((sets.iter().dedup_with_count()).map(|(count, set)| {
        match get_separator(set) {
            Some(separator) if "#[]{}\\?*|$".contains(separator) => {
                format!("\\{separator}").repeat(count)
            }
            Some(separator) => separator.to_string().repeat(count),
            None if count == 1 => set.to_string(),
            None => format!("{set}{{{count}}}"),
        }
    }))
}

/// Returns a template for each mask. Masks that differ only in the length of the ID's only number
/// share one, since the format ignored that number's optional zeros.
fn build_templates(masks: &BTreeSet<Mask>) -> Vec<String> {
    let (digits, zero) = (CharacterSet::DIGITS, build_singleton('0'));
    let nonzero = CharacterSet::from_iter('1'..='9');
    let mut numbers = BTreeMap::<_, Vec<&[CharacterSet]>>::new();
    for mask in masks {
        let start = (mask
            .iter()
            .position(|set| [&digits, &zero, &nonzero].contains(&set)))
        .unwrap_or(mask.len());
        let (prefix, rest) = mask.split_at(start);
        let length = (rest.iter().skip(1).take_while(|&set| *set == digits)).count() + 1;
        let (number, suffix) = rest.split_at(length.min(rest.len()));
        numbers.entry((prefix, suffix)).or_default().push(number);
    }
    let mut templates = Vec::new();
    for ((prefix, suffix), numbers) in numbers {
        // A check character can follow, or the other groups of a number with thousands separators.
        let field_count = (suffix.iter().filter(|set| get_separator(set).is_none())).count();
        let is_grouped = matches!(
            suffix.first().and_then(get_separator),
            Some('.' | ',' | '\'')
        ) && field_count % 3 <= 1
            && numbers
                .iter()
                .all(|number| number.len() + field_count >= MIN_GROUPED_LENGTH);
        let has_zero = numbers.contains(&std::slice::from_ref(&zero));
        let others = Vec::from_iter(numbers.iter().filter(|number| **number != [zero.clone()]));
        let lengths = others.iter().map(|number| number.len());
        let (min, max) = lengths.minmax().into_option().unwrap_or_default();
        let is_range = min < max && others.len() == max - min + 1;
        let symbol = match others.iter().map(|number| number.first()).all_equal_value() {
            _ if !is_range || (field_count > 1 && !is_grouped) => None,
            Ok(Some(first)) if *first == digits && !has_zero => Some('#'),
            Ok(Some(first)) if *first == nonzero && !has_zero => Some('N'),
            Ok(Some(first)) if *first == nonzero && min == 1 => Some('#'),
            _ => None,
        };
        let (prefix, suffix) = (write_sets(prefix), write_sets(suffix));
        match symbol {
            Some(symbol) => templates.push(format!("{prefix}{symbol}{{{min},{max}}}{suffix}")),
            None => templates.extend(
                (numbers.iter()).map(|number| format!("{prefix}{}{suffix}", write_sets(number))),
            ),
        }
    }
    templates
}

/// Returns whether one template of `scheme` has only separators that all have, or have a space for.
/// Otherwise the separators may tell borrowers apart, as in `1-23` and `12-3`.
fn has_only_optional_separators(scheme: &[(&String, Template)]) -> bool {
    let list_gaps = |template: &Template| {
        let gaps = (template.0).split(|element| !matches!(element, Element::Literal(_)));
        Vec::from_iter(gaps.map(<[Element]>::to_vec))
    };
    let gaps = Vec::from_iter(scheme.iter().map(|(_, template)| list_gaps(template)));
    let is_included = |(gap, other): (&Vec<Element>, &Vec<Element>)| {
        *other == [Element::Literal(' ')] || gap.iter().all(|literal| other.contains(literal))
    };
    (gaps.iter()).any(|shortest| {
        gaps.iter()
            .all(|other| shortest.iter().zip(other).all(is_included))
    })
}

/// Returns whether omitting digits or fixed letters can turn an ID of `long` into one of `short`, as
/// with a century, a check digit, a country code or leading zeros. Plain numbers that a pattern lists
/// as alternatives, as in `[0-9]{11}|[0-9]{14}`, are different borrowers by definition.
fn can_be_short_form(short: &Template, long: &Template, lists_alternatives: bool) -> bool {
    let is_plain = |template: &Template| {
        (template.0.iter()).all(|element| *element == Element::Field(CharacterSet::DIGITS))
    };
    if lists_alternatives && is_plain(short) && is_plain(long) {
        return false;
    }
    let [short, long] = [short, long].map(|form| Template(form.list_fields().cloned().collect()));
    let short = short.list_sets(&[]);
    let long = long.list_sets(&long.list_masks().last().unwrap_or_default());
    let remove_letters = |sets: &Mask| {
        Vec::from_iter(
            sets.iter()
                .filter(|&set| *set != CharacterSet::LETTERS)
                .cloned(),
        )
    };
    let mut remaining = long.iter();
    (short.iter()).all(|set| remaining.any(|other| set.find_common(other).is_some()))
        && !(short.contains(&CharacterSet::LETTERS)
            && remove_letters(&short) == remove_letters(&long))
}
