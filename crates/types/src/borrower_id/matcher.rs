//! Compiles declared schemes, and matches a text against their templates.
//!
//! Invariant: no text matches two masks, and all templates of a scheme have the same fields. So each
//! matching text has one scheme and one value of its fields. The *key text* is the shortest spelling of
//! that value, in lowercase, and no other borrower has it.

use std::collections::BTreeMap;

use arrayvec::ArrayString;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{
    BorrowerIdError, CheckDigit, MAX_BORROWER_ID_LENGTH,
    placeholder::check_placeholder,
    template::{CharacterSet, Element, Template, TemplateError, fold_case},
};

/// Bounds the pairwise comparison of masks.
pub(super) const MAX_MASK_COUNT: usize = 1024;

/// Bounds the spellings that are padded further, since a check reads the budget of each.
const MAX_PADDED_COUNT: usize = 32;

/// Holds any spelling of an ID without an allocation.
pub(super) type IdText = ArrayString<{ MAX_BORROWER_ID_LENGTH * size_of::<char>() }>;

/// One kind of ID, as the consortium declares it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SchemeDeclaration {
    /// The spellings of such an ID.
    pub templates: Vec<String>,
    /// The algorithm that detects a mistyped ID. It covers the fields, and no literal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check_digit: Option<CheckDigit>,
}

/// Why `borrower_id_schemes` is refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum SchemeError {
    #[error("borrower_id_schemes: scheme {0:?} has no template")]
    NoTemplate(String),
    #[error("borrower_id_schemes: template {0:?} is invalid: {1}")]
    Template(String, TemplateError),
    #[error(
        "borrower_id_schemes: templates {0:?} and {1:?} of one scheme have different fields; give another kind of borrower its own scheme, and declare only the full form of an ID that also has a short one"
    )]
    DifferentFields(String, String),
    #[error(
        "borrower_id_schemes: {example:?} has two readings, under {first:?} and under {second:?}; separate the fields with a literal, or fix their lengths"
    )]
    TwoReadings {
        first: String,
        second: String,
        example: String,
    },
    #[error(
        "borrower_id_schemes: the templates have over {MAX_MASK_COUNT} combinations of lengths; narrow their numbers"
    )]
    TooManyMasks,
}

#[derive(Debug)]
struct Scheme {
    /// From the one with the fewest literals, in which the key text is written.
    templates: Vec<(String, Template)>,
    /// The template without any literal.
    fields: Template,
    check_digit: Option<CheckDigit>,
    /// Whether optional zeros can follow another digit.
    has_inner_padding: bool,
}

impl Scheme {
    fn compile(name: &str, declaration: &SchemeDeclaration) -> Result<Self, SchemeError> {
        let parse_template = |text: &String| match text.parse::<Template>() {
            Ok(template) => Ok((text.clone(), template)),
            Err(error) => Err(SchemeError::Template(text.clone(), error)),
        };
        let mut templates: Vec<_> =
            (declaration.templates.iter().map(parse_template)).try_collect()?;
        // The order of the declaration must not decide the key text, of which budgets store a hash.
        templates.sort_by_cached_key(|(text, template)| {
            (template.0.len(), text.matches(' ').count(), text.clone())
        });
        let (text, first) = (templates.first()).ok_or(SchemeError::NoTemplate(name.to_owned()))?;
        let fields = Template(first.list_fields().cloned().collect());
        match (templates.iter()).find(|(_, other)| other.list_fields().ne(&fields.0)) {
            Some((other, _)) => Err(SchemeError::DifferentFields(text.clone(), other.clone())),
            None => Ok(Self {
                has_inner_padding: (templates.iter()).any(|(_, other)| other.has_inner_padding()),
                templates,
                fields,
                check_digit: declaration.check_digit,
            }),
        }
    }
}

#[derive(Debug)]
struct Mask {
    scheme_index: usize,
    template_index: usize,
    digit_counts: Vec<usize>,
}

#[derive(Debug)]
pub(super) struct Matcher {
    schemes: Vec<Scheme>,
    /// By their number of characters.
    masks: Vec<Vec<Mask>>,
    /// The lengths of the masks that match a text of only digits. It is empty if several schemes have
    /// such masks, since the leading zeros of a number then select its scheme.
    pub number_lengths: Vec<usize>,
    /// The lengths of the IDs of only digits that can be another borrower's without their leading zeros.
    pub zero_dependent_lengths: Vec<usize>,
}

impl Matcher {
    pub fn compile(
        declarations: &BTreeMap<String, SchemeDeclaration>,
    ) -> Result<Self, SchemeError> {
        let schemes: Vec<_> = (declarations.iter())
            .map(|(name, declaration)| Scheme::compile(name, declaration))
            .try_collect()?;
        let mut masks = Vec::new();
        for (scheme_index, scheme) in schemes.iter().enumerate() {
            for (template_index, (text, template)) in scheme.templates.iter().enumerate() {
                for digit_counts in template.list_masks() {
                    if masks.len() == MAX_MASK_COUNT {
                        return Err(SchemeError::TooManyMasks);
                    }
                    let sets = template.list_sets(&digit_counts);
                    let mask = Mask {
                        scheme_index,
                        template_index,
                        digit_counts,
                    };
                    masks.push((mask, text, sets));
                }
            }
        }
        for ((_, first, sets), (_, second, other_sets)) in masks.iter().tuple_combinations() {
            let common = (sets.iter().zip(other_sets)).map(|(set, other)| set.find_common(other));
            if sets.len() == other_sets.len()
                && let Some(example) = common.collect()
            {
                return Err(SchemeError::TwoReadings {
                    first: first.to_string(),
                    second: second.to_string(),
                    example,
                });
            }
        }
        let has_digit = |set: &CharacterSet| set.find_common(&CharacterSet::DIGITS).is_some();
        let numbers = (masks.iter()).filter(|(_, _, sets)| sets.iter().all(has_digit));
        let zero_dependent_lengths = (numbers.clone().cartesian_product(numbers.clone()))
            .filter(|((mask, _, sets), (short_mask, _, short_sets))| {
                let first_field = schemes[mask.scheme_index].fields.0.first();
                let is_same_number = mask.scheme_index == short_mask.scheme_index
                    && matches!(first_field, Some(Element::OptionalDigits { .. }));
                let prefix = &sets[..sets.len().saturating_sub(short_sets.len())];
                !is_same_number && !prefix.is_empty() && prefix.iter().all(|set| set.contains('0'))
            })
            .map(|((_, _, sets), _)| sets.len())
            .unique()
            .collect();
        let number_lengths = match numbers.clone().map(|mask| mask.0.scheme_index).all_equal() {
            true => numbers.map(|(_, _, sets)| sets.len()).collect(),
            false => Vec::new(),
        };
        let mut masks_by_length = Vec::from_iter((0..=MAX_BORROWER_ID_LENGTH).map(|_| Vec::new()));
        for (mask, _, sets) in masks {
            masks_by_length[sets.len()].push(mask);
        }
        Ok(Self {
            schemes,
            masks: masks_by_length,
            number_lengths,
            zero_dependent_lengths,
        })
    }

    /// Returns the mask that `text` matches, and replaces `key_text`.
    fn find_mask(&self, text: &str, key_text: &mut IdText) -> Option<(&Scheme, &Mask)> {
        self.convert_text(text, |scheme| &scheme.templates[0].1, key_text)
    }

    /// Returns the mask that `text` matches, and replaces `output` with its spelling in the template from `get_target`.
    fn convert_text(
        &self,
        text: &str,
        get_target: impl Fn(&Scheme) -> &Template,
        output: &mut IdText,
    ) -> Option<(&Scheme, &Mask)> {
        let masks = self.masks.get(text.chars().count())?;
        (masks
            .iter()
            .map(|mask| (&self.schemes[mask.scheme_index], mask)))
        .find(|(scheme, mask)| {
            convert_spelling(text, scheme, mask, get_target(scheme), output).is_some()
        })
    }

    /// Replaces `key_text` with that of `text`, which must match a template as it is.
    pub fn match_text(&self, text: &str, key_text: &mut IdText) -> Result<(), BorrowerIdError> {
        let (scheme, mask) = (self.find_mask(text, key_text)).ok_or(BorrowerIdError::NoTemplate)?;
        if !key_text.bytes().any(|byte| matches!(byte, b'1'..=b'9')) {
            check_placeholder(text)?;
            // Zeros stand for an unknown number, and pass the Luhn formula.
            if !key_text.contains(char::is_alphabetic) {
                return Err(BorrowerIdError::Placeholder);
            }
        }
        if let Some(check_digit) = scheme.check_digit {
            let mut fields = IdText::new();
            convert_spelling(text, scheme, mask, &scheme.fields, &mut fields);
            if !check_digit.verify_id(&fields) {
                return Err(BorrowerIdError::CheckDigit);
            }
        }
        Ok(())
    }

    /// Returns `key_text` without its literals.
    pub fn extract_fields(&self, key_text: &str) -> String {
        let mut fields = IdText::new();
        self.convert_text(key_text, |scheme| &scheme.fields, &mut fields);
        fields.as_str().to_owned()
    }

    /// Returns the key text of `fields` between the literals of `mask`, which is of its scheme's first template.
    fn add_literals(&self, mask: &Mask, fields: &str) -> Option<String> {
        let (mut characters, mut digit_counts) = (fields.chars(), mask.digit_counts.iter());
        let mut text = String::new();
        for element in &self.schemes[mask.scheme_index].templates[0].1.0 {
            match element {
                Element::Literal(literal) => text.push(*literal),
                Element::Field(_) => text.push(characters.next()?),
                Element::OptionalDigits { .. } => (0..*digit_counts.next()?)
                    .try_for_each(|_| characters.next().map(|digit| text.push(digit)))?,
            }
        }
        let mut key_text = IdText::new();
        (characters.next().is_none() && self.match_text(&text, &mut key_text).is_ok())
            .then(|| key_text.as_str().to_owned())
    }

    /// Lists the key texts that are `fields` without their literals. Each scheme has at most one for each mask.
    pub fn list_key_texts(&self, fields: &str) -> Vec<String> {
        let masks = (self.masks.iter().flatten()).filter(|mask| mask.template_index == 0);
        (masks.filter_map(|mask| self.add_literals(mask, fields)))
            .unique()
            .collect()
    }

    /// Like [`Self::list_key_texts`], with as many leading zeros in the first number of `fields` as each mask needs.
    pub fn list_padded_key_texts(&self, fields: &str) -> Vec<String> {
        let Some(offset) = fields.find(|character: char| character.is_ascii_digit()) else {
            return self.list_key_texts(fields);
        };
        let (prefix, number) = (&fields[..offset], fields[offset..].trim_start_matches('0'));
        let pad_fields = |mask: &Mask| {
            let elements = self.schemes[mask.scheme_index].fields.0.iter();
            let field_count = (elements.filter(|element| matches!(element, Element::Field(_))))
                .count()
                + mask.digit_counts.iter().sum::<usize>();
            let width = field_count.checked_sub(prefix.chars().count())?;
            self.add_literals(mask, &format!("{prefix}{number:0>width$}"))
        };
        let masks = (self.masks.iter().flatten()).filter(|mask| mask.template_index == 0);
        masks.filter_map(pad_fields).unique().collect()
    }

    /// Lists the spelling of `text` in each template of its scheme, in lowercase, from the key text. Then
    /// follow those with optional zeros in another number than the first.
    pub fn list_spellings(&self, text: &str) -> Vec<String> {
        let mut buffer = IdText::new();
        let Some((scheme, mask)) = self.find_mask(text, &mut buffer) else {
            return Vec::new();
        };
        let mut spellings = vec![buffer.as_str().to_owned()];
        spellings.extend(scheme.templates[1..].iter().map(|(_, template)| {
            convert_spelling(text, scheme, mask, template, &mut buffer);
            buffer.as_str().to_owned()
        }));
        let mut index = 0;
        while let Some(spelling) = spellings
            .get(index)
            .filter(|_| scheme.has_inner_padding && index < MAX_PADDED_COUNT)
            .cloned()
        {
            let number_start = spelling.find(|character| ('1'..='9').contains(&character));
            let offsets = (spelling.match_indices(|character: char| character.is_ascii_digit()))
                .filter(|&(offset, _)| number_start.is_some_and(|start| offset > start));
            for (offset, _) in offsets {
                let padded = [&spelling[..offset], &spelling[offset..]].join("0");
                if self.find_mask(&padded, &mut buffer).is_some()
                    && *buffer == *spellings[0]
                    && !spellings.contains(&padded)
                {
                    spellings.push(padded);
                }
            }
            index += 1;
        }
        spellings
    }

    /// Lists, for each mask, the characters that it allows at each index.
    pub fn list_mask_sets(&self) -> impl Iterator<Item = Vec<CharacterSet>> {
        self.masks.iter().flatten().map(|mask| {
            let (_, template) = &self.schemes[mask.scheme_index].templates[mask.template_index];
            template.list_sets(&mask.digit_counts)
        })
    }
}

/// Replaces `output` with the fields of `text` between the literals of `target`. `text` has the length
/// of `mask`. Returns `None` unless it matches.
fn convert_spelling(
    text: &str,
    scheme: &Scheme,
    mask: &Mask,
    target: &Template,
    output: &mut IdText,
) -> Option<()> {
    output.clear();
    let mut target = target.0.iter();
    // Each call also consumes the field after the literals.
    let mut write_literals = |output: &mut IdText| {
        while let Some(&Element::Literal(character)) = target.next() {
            output.push(character);
        }
    };
    let (mut characters, mut digit_counts) = (text.chars(), mask.digit_counts.iter());
    for element in &scheme.templates[mask.template_index].1.0 {
        match element {
            Element::Literal(literal) => {
                (characters.next()).filter(|&character| fold_case(character) == *literal)?;
            }
            Element::Field(set) => {
                let character = characters.next().map(fold_case);
                write_literals(output);
                output.push(character.filter(|&character| set.contains(character))?);
            }
            Element::OptionalDigits { allows_padding, .. } => {
                let (digits, rest) =
                    (characters.as_str()).split_at_checked(*digit_counts.next()?)?;
                let digits = digits.trim_start_matches('0');
                let is_padded = digits.is_empty() && rest.starts_with('0');
                if !digits.bytes().all(|byte| byte.is_ascii_digit())
                    || (is_padded && !allows_padding)
                {
                    return None;
                }
                write_literals(output);
                output.push_str(digits);
                characters = rest.chars();
            }
        }
    }
    write_literals(output);
    Some(())
}
