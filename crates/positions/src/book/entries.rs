//! The entries of the index: 54 bytes for each pair of a loan and a holder, whatever the length of their IDs.

use bulwark_sealing::VALUE_COUNT;
use bulwark_types::{MAX_AMOUNT_CENTS, borrower_id::BorrowerKey};
use bytemuck::{Pod, Zeroable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    contract::{BookError, BookRules, LoanFault, LoanKey, LoanLabel, LoanRow},
    position::Position,
};

const AMOUNT_BITS: usize = 36;
const MAX_STORED_CENTS: i64 = (1 << (AMOUNT_BITS - 1)) - 1;
const UNREADABLE_CENTS: i64 = -MAX_STORED_CENTS - 1;
const FLAGS_OFFSET: usize = VALUE_COUNT * AMOUNT_BITS;
/// Set for all holders of a row but the first. The three lower flags are the row's assumptions.
const CO_HOLDER_FLAG: u8 = 1 << 3;
const PACKED_BYTES: usize = 14;
const _: () = assert!(MAX_AMOUNT_CENTS < MAX_STORED_CENTS as u64);
const _: () = assert!(size_of::<Holding>() + size_of::<Link>() == 54);

/// The signed amounts of a row, clamped to [`MAX_STORED_CENTS`], and four flags.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct PackedAmounts([u8; PACKED_BYTES]);

impl PackedAmounts {
    fn new(amounts: [Option<i64>; VALUE_COUNT], flags: u8) -> Self {
        let bits = amounts.iter().rev().fold(u128::from(flags), |bits, cents| {
            let cents = cents.map_or(UNREADABLE_CENTS, clamp_amount);
            bits << AMOUNT_BITS | (cents - UNREADABLE_CENTS) as u128
        });
        let mut bytes = [0; PACKED_BYTES];
        bytes.copy_from_slice(&bits.to_le_bytes()[..PACKED_BYTES]);
        Self(bytes)
    }

    fn get_bits(self) -> u128 {
        let mut bytes = [0; 16];
        bytes[..PACKED_BYTES].copy_from_slice(&self.0);
        u128::from_le_bytes(bytes)
    }

    fn get_flags(self) -> u8 {
        (self.get_bits() >> FLAGS_OFFSET) as u8
    }

    pub fn get_amounts(self) -> [Option<i64>; VALUE_COUNT] {
        let bits = self.get_bits();
        std::array::from_fn(|index| {
            let offset_cents = (bits >> (index * AMOUNT_BITS)) as i64 & ((1 << AMOUNT_BITS) - 1);
            (offset_cents != 0).then_some(offset_cents + UNREADABLE_CENTS)
        })
    }

    pub fn is_first_holder(self) -> bool {
        self.get_flags() & CO_HOLDER_FLAG == 0
    }
}

fn clamp_amount(cents: i64) -> i64 {
    cents.clamp(-MAX_STORED_CENTS, MAX_STORED_CENTS)
}

/// Returns what [`PackedAmounts`] loses of the amounts of `row`, if anything. Control totals include it.
pub fn find_excess(row: &LoanRow) -> Option<[i128; VALUE_COUNT]> {
    let excess = (row.amounts).map(|cents| cents.map_or(0, |cents| cents - clamp_amount(cents)));
    (excess != [0; VALUE_COUNT]).then(|| excess.map(i128::from))
}

/// How the stored amounts of one book become positions.
#[derive(Clone, Copy)]
pub struct AmountRules {
    pub allow_credit_balances: bool,
    /// The bit set of the assumptions about number formats that the whole book supports.
    pub valid_assumptions: u8,
}

impl AmountRules {
    pub fn build_position(self, packed: PackedAmounts) -> Position {
        let is_supported = packed.get_flags() & !(self.valid_assumptions | CO_HOLDER_FLAG) == 0;
        match packed.get_amounts() {
            [Some(balance), Some(variable), Some(payment)] if is_supported => {
                Position::from_row([balance, variable, payment], self.allow_credit_balances)
            }
            _ => Position::UNUSABLE,
        }
    }
}

/// One holder of one loan.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct Holding {
    /// The default key, which no ID has, if the holder's ID is unreadable.
    pub borrower: BorrowerKey,
    pub loan: LoanKey,
    pub amounts: PackedAmounts,
}

impl Holding {
    pub fn is_attributed(&self) -> bool {
        self.borrower != BorrowerKey::default()
    }

    pub fn compute_hash(&self) -> u64 {
        let seed = self
            .loan
            .get_hash()
            .wrapping_mul(self.borrower.get_hash() | 1);
        xxh3_64_with_seed(&self.amounts.0, seed)
    }
}

/// Leads from a borrower to a loan. Borrowers can share a `tag`, so the loan's holdings decide.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Link {
    pub tag: u32,
    pub loan: LoanKey,
}

impl Link {
    pub fn new(borrower_hash: u64, loan: LoanKey) -> Self {
        let tag = Self::compute_tag(borrower_hash);
        Self { tag, loan }
    }

    /// Tags have the order of their hashes.
    pub fn compute_tag(borrower_hash: u64) -> u32 {
        (borrower_hash >> 32) as u32
    }
}

/// Validates `row` of `loan`, and appends each distinct holder's holding and index in the row to `holdings`.
pub fn parse_row(
    rules: &BookRules,
    loan: LoanKey,
    row: &LoanRow,
    assumptions: u8,
    holdings: &mut Vec<(Holding, usize)>,
) -> Result<(), BookError> {
    let build_error = |fault| {
        BookError::for_loan(loan, fault).with_label(LoanLabel::from_row(row, &rules.id_schemes))
    };
    if rules.require_unique_loans && row.loan_id.trim_ascii().is_empty() {
        return Err(build_error(LoanFault::EmptyLoanId));
    }
    let start = holdings.len();
    let cells = if row.holders.is_empty() {
        &[""]
    } else {
        row.holders
    };
    for (holder_index, cell) in cells.iter().enumerate() {
        let borrower = match rules.parse_holder(cell) {
            Ok(borrower) => borrower,
            Err(_) if rules.max_unattributed_balance_cents > 0 => BorrowerKey::default(),
            Err(cause) => {
                return Err(build_error(LoanFault::UnreadableHolder {
                    holder_index,
                    cause,
                }));
            }
        };
        if (holdings[start..].iter()).all(|(holding, _)| holding.borrower != borrower) {
            let flags = assumptions | if holder_index > 0 { CO_HOLDER_FLAG } else { 0 };
            let amounts = PackedAmounts::new(row.amounts, flags);
            holdings.push((
                Holding {
                    loan,
                    borrower,
                    amounts,
                },
                holder_index,
            ));
        }
    }
    Ok(())
}

/// Returns why the sorted `holdings` with one key are not those of one loan, if they are not.
fn find_loan_fault(holdings: &[Holding]) -> Option<LoanFault> {
    holdings.windows(2).find_map(|pair| {
        if pair[0].borrower == pair[1].borrower && pair[0].is_attributed() {
            Some(LoanFault::RepeatedHolder)
        } else {
            (pair[0].amounts.get_amounts() != pair[1].amounts.get_amounts())
                .then_some(LoanFault::UnequalAmounts)
        }
    })
}

/// Fails if the sorted `holdings` with one key are not those of one loan.
pub fn check_loan(holdings: &[Holding]) -> Result<(), BookError> {
    match find_loan_fault(holdings) {
        Some(fault) => Err(BookError::for_loan(holdings[0].loan, fault)),
        None => Ok(()),
    }
}

/// Returns what the selected ones of the `holdings` with one key owe together, unless none is selected.
/// A loan counts once. Without `has_unique_loan_ids`, equal rows with one key can be distinct loans, so every row counts.
pub fn sum_holdings(
    holdings: &[Holding],
    amount_rules: AmountRules,
    has_unique_loan_ids: bool,
    is_selected: impl Fn(&Holding) -> bool,
) -> Option<Position> {
    let mut positions = (holdings.iter().filter(|holding| is_selected(holding)))
        .map(|holding| amount_rules.build_position(holding.amounts));
    let mut sum = positions.next()?;
    let mut rows = (holdings.iter()).filter(|holding| holding.amounts.is_first_holder());
    if !has_unique_loan_ids && rows.nth(1).is_some() {
        positions.for_each(|position| sum.add_position(&position));
    }
    Some(sum)
}
