//! A process's newest cluster record, and its exchange with a replica.
//!
//! Invariant: the newest record is only ever replaced by a successor. One from a peer must also be signed
//! with a key of the installed record, so only the process's own operator can make it trust another key.

use bulwark_messages::ledger_api::{LedgerRequest, LedgerResponse, RecordOffer};
use bulwark_types::record::{RecordError, RecordId, SignedRecord};
use tokio::sync::watch;

/// The records of one process. Clones share them.
#[derive(Debug, Clone)]
pub struct RecordStore {
    installed: watch::Sender<SignedRecord>,
    newest: watch::Sender<SignedRecord>,
}

impl RecordStore {
    /// Starts from the record that the process's operator has `installed`.
    pub fn new(installed: SignedRecord) -> Self {
        Self {
            newest: watch::Sender::new(installed.clone()),
            installed: watch::Sender::new(installed),
        }
    }

    /// Returns the newest record.
    pub fn get_record(&self) -> SignedRecord {
        self.newest.borrow().clone()
    }

    /// Returns the record that the operator has installed.
    pub fn get_installed_record(&self) -> SignedRecord {
        self.installed.borrow().clone()
    }

    /// Returns the ID of the newest record.
    pub fn get_id(&self) -> RecordId {
        self.newest.borrow().get_id()
    }

    /// Returns a receiver of the newest record.
    pub fn subscribe(&self) -> watch::Receiver<SignedRecord> {
        self.newest.subscribe()
    }

    fn take_successor(&self, record: &SignedRecord) -> Result<(), RecordError> {
        let mut result = Ok(false);
        self.newest.send_if_modified(|newest| {
            result = (newest.select_newer(record)).map(|newer| newer.revision > newest.revision);
            if result == Ok(true) {
                *newest = record.clone();
            }
            result == Ok(true)
        });
        result.map(drop)
    }

    /// Trusts the keys of the operator's `record` from now on, and takes it unless a later one is in use.
    pub fn install_record(&self, record: SignedRecord) -> Result<(), RecordError> {
        self.take_successor(&record)?;
        self.installed.send_replace(record);
        Ok(())
    }

    /// Takes a `record` from a peer, a log or the data directory, unless a later one is in use.
    pub fn offer_record(&self, record: &SignedRecord) -> Result<(), RecordError> {
        if record.revision > self.get_id().revision {
            let installed = self.installed.borrow();
            record.check_cluster(&installed)?;
            record.check_key(&installed)?;
        }
        self.take_successor(record)
    }

    /// Takes the record of a peer's `offer`, if any. The answer has the newest record if the peer is behind.
    pub fn answer_offer(&self, offer: RecordOffer) -> RecordOffer {
        if let Some(text) = offer.record
            && let Err(error) =
                SignedRecord::from_json(&text).and_then(|record| self.offer_record(&record))
        {
            metrics::counter!("bulwark_refused_records_total").increment(1);
            tracing::debug!(%error, "refused a peer's cluster record");
        }
        let newest = self.get_record();
        RecordOffer {
            id: newest.get_id(),
            record: (newest.revision > offer.id.revision).then(|| newest.to_json()),
        }
    }

    /// Gives the newer of the two records to this store and to the replica that `call` reaches.
    /// Returns `None` if that replica does not answer.
    pub async fn exchange_records<F: Future<Output = Option<LedgerResponse>>>(
        &self,
        call: impl Fn(LedgerRequest) -> F,
    ) -> Option<()> {
        let (id, record) = (self.get_id(), None);
        let request = LedgerRequest::ExchangeRecords(RecordOffer { id, record });
        let LedgerResponse::Record(offer) = call(request).await? else {
            return None;
        };
        let answer = self.answer_offer(offer);
        if answer.record.is_some() {
            call(LedgerRequest::ExchangeRecords(answer)).await?;
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use bulwark_types::{
        record::AuthorityKey,
        testing::{build_first_record, generate_topology, revise_record},
    };
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn build_record() -> SignedRecord {
        build_first_record(&generate_topology(5, 1, &mut ChaCha8Rng::seed_from_u64(1)).0)
    }

    async fn exchange_records(client: &RecordStore, replica: &RecordStore) {
        let call = |request| async {
            let LedgerRequest::ExchangeRecords(offer) = request else {
                return None;
            };
            Some(LedgerResponse::Record(replica.answer_offer(offer)))
        };
        client.exchange_records(call).await.unwrap();
    }

    #[tokio::test]
    async fn either_side_catches_up_and_neither_changes_branch() {
        let first = build_record();
        let second = revise_record(&first, |_| {});
        let third = revise_record(&second, |_| {});
        let fork = revise_record(&first, |next| next.settings.fee_cents += 1);
        for (records, expected) in [
            ([&first, &third], [&third, &third]),
            ([&third, &first], [&third, &third]),
            ([&fork, &third], [&fork, &third]),
            ([&third, &fork], [&third, &fork]),
        ] {
            let [client, replica] = records.map(|record| RecordStore::new(record.clone()));
            exchange_records(&client, &replica).await;
            assert_eq!([&client.get_record(), &replica.get_record()], expected);
        }
    }

    #[test]
    fn only_an_installed_record_introduces_a_key() {
        let (first, next_key) = (build_record(), AuthorityKey::derive(b"next"));
        let second = revise_record(&first, |next| {
            next.authority_keys.insert(next_key.get_public_key());
        });
        let third = next_key.sign_record(second.build_successor(3)).unwrap();
        let store = RecordStore::new(first);
        store.offer_record(&second).unwrap();
        let error = RecordError::UnknownKey(next_key.get_public_key());
        assert_eq!(store.offer_record(&third), Err(error));
        store.install_record(second).unwrap();
        store.offer_record(&third).unwrap();
        assert_eq!(store.get_record(), third);
    }
}
