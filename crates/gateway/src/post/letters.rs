//! Fetches a block's ciphertexts with one read, opens them, and checks each against its order.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use keyturn_chain::{Entry, Envelope, Height, Opener};
use keyturn_client::Error;
use keyturn_iso20022::{Ids, Plaintext, Received, Recipient};

use super::past::Entries;
use super::{Once, Post, Reader, commitment};

/// The envelopes for this account in one block.
pub struct Letters {
    envelopes: Vec<(Envelope, OnceLock<Option<Opener>>)>,
    /// The envelope of each position.
    places: HashMap<u32, usize>,
}

/// What an answer and a report need of a message that has passed its checks.
pub struct Gist {
    pub ids: Ids,
    pub definition: String,
    /// The ids of the agents that it names as its sender.
    pub senders: Vec<String>,
}

fn positions(entries: &[Entry]) -> impl Iterator<Item = u32> {
    entries.iter().filter(|it| commitment(it).is_some()).map(|it| it.position)
}

impl Post {
    /// Those of the block at `height`, with at least the messages among its `entries`.
    pub async fn letters(&self, height: Height, entries: &[Entry]) -> Result<Once<Letters>, Error> {
        let read_all = async || {
            let (Entries::All(all) | Entries::Shown(all)) = self.entries_at(height).await?;
            self.read_letters(height, &all).await
        };
        let cell = self.letters.lock().get_or_default(height);
        let Letters { places, .. } = cell.get_or_try_init(read_all).await?;
        match positions(entries).all(|it| places.contains_key(&it)) {
            true => Ok(cell),
            false => Ok(Arc::new(self.read_letters(height, entries).await?.into())),
        }
    }

    async fn read_letters(&self, height: Height, entries: &[Entry]) -> Result<Letters, Error> {
        let (positions, _turn) = (Vec::from_iter(positions(entries)), self.reads.acquire().await);
        let all = Box::pin(self.light.envelopes(self.account, height, &positions)).await?;
        let (mut places, mut bytes) = (HashMap::new(), 0);
        for (place, Envelope { capsule, letters }) in all.iter().enumerate() {
            places.extend(letters.iter().map(|it| (it.0, place)));
            bytes += capsule.encapsulation.len();
            bytes += letters.iter().map(|it| 64 + it.1.len()).sum::<usize>();
        }
        self.letters.lock().weigh(bytes);
        Ok(Letters { envelopes: all.into_iter().map(|it| (it, OnceLock::new())).collect(), places })
    }

    /// The letters that have the message which `entry` is of.
    pub async fn letters_with(&self, entry: &Entry) -> Result<Once<Letters>, Error> {
        self.letters(entry.height, std::slice::from_ref(entry)).await
    }

    /// `letters` are those of its block. An error is the message's problem.
    pub fn unseal(
        &self,
        letters: &Once<Letters>,
        entry: &Entry,
        reader: &Reader,
    ) -> Result<Plaintext, String> {
        let Letters { envelopes, places } = letters.get().expect("they were read");
        let (envelope, opener) = &envelopes[places[&entry.position]];
        let key = reader.keys.opening(envelope.capsule.key);
        let key = key.ok_or("it is sealed to a key that the bank's secret file no longer has")?;
        let (network, sender) = (self.light.network(), entry.counterparty);
        let opener = opener
            .get_or_init(|| Opener::new((key, &envelope.capsule), network, sender, self.account));
        let sealed =
            envelope.letter(entry.position).zip(commitment(entry)).expect("it is a message");
        let opened = opener.as_ref().and_then(|it| it.open(entry.reference, sealed.1, sealed.0));
        Plaintext::unpack(&opened.ok_or("it does not open")?).map_err(|cause| cause.to_string())
    }

    /// As [`Self::unseal`], and checks it.
    pub fn read(
        &self,
        letters: &Once<Letters>,
        entry: &Entry,
        reader: &Reader,
    ) -> Result<(Received, Arc<Gist>), String> {
        let (currency, directory) = (&reader.currency, &reader.known.roll.directory);
        let recipient = Recipient { account: self.account, currency, directory };
        let received = recipient.check(&self.unseal(letters, entry, reader)?, entry);
        let received = received.map_err(|cause| cause.to_string())?;
        let (ids, definition) = (received.ids.clone(), received.definition().to_owned());
        let gist = Arc::new(Gist { ids, definition, senders: received.senders.clone() });
        self.gists.lock().insert(self.id_of(entry), gist.clone());
        Ok((received, gist))
    }

    /// That of the message which `entry` is of, or its problem.
    pub async fn gist(
        &self,
        entry: &Entry,
        reader: &Reader,
    ) -> Result<Result<Arc<Gist>, String>, Error> {
        let known = self.gists.lock().get(&self.id_of(entry));
        Ok(match known {
            Some(gist) => Ok(gist),
            None => self.read(&self.letters_with(entry).await?, entry, reader).map(|it| it.1),
        })
    }
}
