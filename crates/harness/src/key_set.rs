//! Waits until every group has published its key, without which its receipts would count as invalid.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, ensure};
use bulwark_types::{ids::GroupId, receipt::Jwks};
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

fn check_groups(jwks: Jwks, groups: &BTreeSet<GroupId>) -> Result<Jwks> {
    let has_key = |group| (jwks.keys.iter()).any(|key| key.kid == format!("group-{group}"));
    let missing_groups = Vec::from_iter(
        (groups.iter().filter(|&&group| !has_key(group))).map(|group| group.to_string()),
    );
    ensure!(
        missing_groups.is_empty(),
        "no key of group {}; a new group needs all five members running",
        missing_groups.join(", ")
    );
    Ok(jwks)
}

/// Repeats `fetch_jwks` until the key set has a key for each of `groups`, for at most `timeout`.
pub(crate) async fn wait_for_group_keys<F: Future<Output = Result<Jwks>>>(
    fetch_jwks: impl Fn() -> F,
    groups: &BTreeSet<GroupId>,
    timeout: Duration,
) -> Result<Jwks> {
    let deadline = Instant::now() + timeout;
    let mut is_reported = false;
    loop {
        let error = match (fetch_jwks().await).and_then(|jwks| check_groups(jwks, groups)) {
            Ok(jwks) => return Ok(jwks),
            Err(error) => error,
        };
        let seconds = timeout.as_secs();
        if Instant::now() >= deadline {
            return Err(error.context(format!("the key set is incomplete after {seconds} s")));
        }
        if !std::mem::replace(&mut is_reported, true) {
            eprintln!("waiting up to {seconds} s for the key set: {error:#}");
        }
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use anyhow::Context;
    use bulwark_types::ids::PublicKey;

    use super::*;

    /// Waits for groups 0 to 2 at an agent that fails once, and then gains one key per read.
    async fn wait_for_three_groups(final_key_count: u16) -> Result<Jwks> {
        let read_count = Cell::new(0_u16);
        let fetch_jwks = || async {
            let key_count = read_count.replace(read_count.get() + 1).checked_sub(1);
            let groups = (0..key_count.context("unreachable")?.min(final_key_count)).map(GroupId);
            Ok(Jwks::new(groups.map(|group| (group, PublicKey([0; 32])))))
        };
        let groups = (0..3).map(GroupId).collect();
        wait_for_group_keys(fetch_jwks, &groups, Duration::from_secs(60)).await
    }

    #[tokio::test(start_paused = true)]
    async fn wait_ends_with_the_last_key() {
        assert_eq!(wait_for_three_groups(3).await.unwrap().keys.len(), 3);
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_names_the_groups_without_a_key() {
        let error = format!("{:#}", wait_for_three_groups(1).await.unwrap_err());
        let expected = "the key set is incomplete after 60 s: no key of group 1, 2;";
        assert!(error.starts_with(expected), "{error}");
    }
}
