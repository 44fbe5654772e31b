//! Timestamps.

use std::fmt;

use jiff::fmt::temporal::Pieces;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const NANOSECONDS_PER_MS: i32 = 1_000_000;
const MS_PER_DAY: u64 = 86_400_000;

/// Milliseconds since the Unix epoch. The text form is RFC 3339 in UTC with milliseconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Returns the timestamp `duration_ms` later, saturating.
    #[must_use]
    pub fn add_ms(self, duration_ms: u64) -> Self {
        Self(self.0.saturating_add(duration_ms))
    }

    /// Returns the timestamp `duration_ms` earlier, saturating.
    #[must_use]
    pub fn subtract_ms(self, duration_ms: u64) -> Self {
        Self(self.0.saturating_sub(duration_ms))
    }

    /// Returns the milliseconds from `earlier` to `self`, or 0 if `earlier` is later.
    pub fn get_ms_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }

    /// Returns the start of this time's UTC day.
    pub fn truncate_to_day(self) -> Self {
        Self(self.0 - self.0 % MS_PER_DAY)
    }
}

impl From<std::time::SystemTime> for Timestamp {
    fn from(time: std::time::SystemTime) -> Self {
        Self(
            time.duration_since(std::time::UNIX_EPOCH)
                .unwrap_or_default()
                .as_millis() as u64,
        )
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = i64::try_from(self.0)
            .ok()
            .and_then(|milliseconds| jiff::Timestamp::from_millisecond(milliseconds).ok())
            .unwrap_or(jiff::Timestamp::MAX);
        write!(formatter, "{time:.3}")
    }
}

impl Serialize for Timestamp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Timestamp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            let time = jiff::Timestamp::deserialize(deserializer)?;
            if time.subsec_nanosecond() % NANOSECONDS_PER_MS != 0 {
                return Err(serde::de::Error::custom(format!(
                    "{time} is not a whole millisecond"
                )));
            }
            u64::try_from(time.as_millisecond())
                .map(Self)
                .map_err(serde::de::Error::custom)
        } else {
            u64::deserialize(deserializer).map(Self)
        }
    }
}

/// Reads the bound of a period, of any precision, as the first timestamp that is not before it.
pub fn deserialize_bound<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Timestamp>, D::Error> {
    // A `jiff::Timestamp` ends a day before the year 9999 does.
    let text = String::deserialize(deserializer)?;
    let pieces = Pieces::parse(&text).map_err(serde::de::Error::custom)?;
    let (Some(time), Some(offset)) = (pieces.time(), pieces.to_numeric_offset()) else {
        return Err(serde::de::Error::custom(
            "expected a date, a time and a UTC offset, such as 2027-01-31T00:00:00Z",
        ));
    };
    let epoch = jiff::civil::date(1970, 1, 1).into();
    let since_epoch = pieces.date().to_datetime(time).duration_since(epoch)
        - offset.duration_since(jiff::tz::Offset::UTC);
    let time_ns = since_epoch.as_nanos().max(0).unsigned_abs();
    Ok(Some(Timestamp(
        time_ns.div_ceil(NANOSECONDS_PER_MS as u128) as u64,
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_form_always_has_milliseconds() {
        let json = serde_json::to_string(&Timestamp(1_799_000_000_000)).unwrap();
        assert_eq!(json, "\"2027-01-03T18:13:20.000Z\"");
        assert_eq!(
            serde_json::from_str::<Timestamp>(&json).unwrap(),
            Timestamp(1_799_000_000_000)
        );
    }
}
