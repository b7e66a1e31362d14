//! Verified balances, statements and receipts.

use std::time::Duration;

use keyturn_api::{ErrorCode, StatementQuery, Supply, TransferRecord};
use keyturn_chain::{
    Account, AccountId, Amount, Entry, Header, Height, Order, ProofFile, Receipt, Reference, Role,
    Subject, Support, TransferId,
};
use tokio::time::{Instant, sleep};

use super::Light;
use crate::{Error, Node, Result};

/// How long a read goes on while every node is busy or behind.
const READ_PATIENCE: Duration = Duration::from_secs(10);
const READ_PAUSE: Duration = Duration::from_millis(100);

/// Every entry of one account in a range of heights, proved complete.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Statement {
    pub from: Height,
    pub through: Height,
    pub opening_balance: Amount,
    pub entries: Vec<Entry>,
    pub closing_balance: Amount,
}

/// The result of a search for a sender's reference.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Lookup {
    Found(Box<Receipt>),
    /// The statement proves that no transfer had it, up to this height.
    Absent {
        through: Height,
    },
}

impl Light {
    /// The newest block of some node that is caught up. A node can withhold newer ones.
    pub async fn tip(&self) -> Result<Header> {
        let floor = self.height();
        self.read(async |node| Ok(self.tip_from(&node, floor).await?.0)).await
    }

    pub(super) async fn tip_from(&self, node: &Node, floor: Height) -> Result<(Header, Support)> {
        let status = node.status().await?;
        if status.network != self.network() {
            return Err(node.bad_answer(keyturn_chain::Distrust::OtherNetwork(status.network)));
        }
        let floor = floor.max(self.checkpoint().map_or(Height(1), |checkpoint| checkpoint.height));
        if status.height < floor {
            return Err(behind(node, floor));
        }
        self.block_from(node, status.height).await
    }

    /// The account, and the height that it is proved at: never below one that is already trusted.
    pub async fn account(&self, id: AccountId) -> Result<(Account, Height)> {
        let floor = self.height().max(Height(1));
        self.read(async |node| {
            let record = node.account(id).await?;
            let header = record.header.filter(|header| header.0.height >= floor);
            let (header, proof) = (header.ok_or_else(|| behind(&node, floor))?.0, record.proof.0);
            proof.check(&header).map_err(|rejection| node.bad_answer(rejection))?;
            if proof.account.posting.account != id {
                return Err(node.bad_answer("its proof is of another account"));
            }
            self.confirm(&node, &header, Duration::ZERO).await?;
            Ok((proof.account, header.height))
        })
        .await
    }

    /// The statement from `from` through `to`, which must be committed. It is held in memory.
    pub async fn statement(
        &self,
        account: AccountId,
        from: Height,
        to: Height,
    ) -> Result<Statement> {
        let mut whole = self.statement_page(account, from, to).await?;
        while whole.through < to {
            let page = self.statement_page(account, whole.through.next(), to).await?;
            whole.entries.extend(page.entries);
            (whole.through, whole.closing_balance) = (page.through, page.closing_balance);
        }
        Ok(whole)
    }

    /// The first part of [`Self::statement`]. The next page starts after its `through`.
    pub async fn statement_page(
        &self,
        account: AccountId,
        from: Height,
        to: Height,
    ) -> Result<Statement> {
        let query = StatementQuery { from: Some(from), to: Some(to), limit: None, stale: None };
        self.read(async |node| {
            let page = node.statement(account, &query).await?.page.0;
            let proved = page.check(&account, from, to).map_err(|error| node.bad_answer(error))?;
            self.confirm(&node, &page.header, Duration::ZERO).await?;
            Ok(Statement {
                from,
                through: proved.through,
                opening_balance: proved.opening_balance,
                entries: proved.entries.to_vec(),
                closing_balance: proved.closing_balance,
            })
        })
        .await
    }

    /// Shows `visit` each transfer that `sender` sent from `from` through `to`, a page at a time.
    pub(crate) async fn scan_sent(
        &self,
        sender: AccountId,
        mut from: Height,
        to: Height,
        mut visit: impl FnMut(&Entry),
    ) -> Result<()> {
        while from <= to {
            let page = self.statement_page(sender, from, to).await?;
            page.entries.iter().filter(|entry| entry.role != Role::Receiver).for_each(&mut visit);
            from = page.through.next();
        }
        Ok(())
    }

    /// The receipt of the transfer `id`. "Not found" is only the nodes' word.
    pub async fn receipt(&self, id: TransferId) -> Result<Receipt> {
        self.read(async |node| {
            let record = node.transfer(id).await?;
            self.verify_record(&node, record, |order| order.id() == id).await
        })
        .await
    }

    /// The newest transfer of `sender` under `reference`. If it is no longer held, the statement is
    /// searched from the height `since` on.
    pub async fn lookup(
        &self,
        sender: AccountId,
        reference: Reference,
        since: Height,
    ) -> Result<Lookup> {
        let held = self.read(async |node| {
            let record = node.reference(sender, reference).await?;
            let is_wanted = |order: &Order| (order.sender, order.reference) == (sender, reference);
            self.verify_record(&node, record, is_wanted).await
        });
        match held.await {
            Err(error) if error.api_code() == Some(ErrorCode::NotFound) => {}
            held => return held.map(|receipt| Lookup::Found(receipt.into())),
        }
        let (through, mut found) = (self.tip().await?.height, None);
        let note = |entry: &Entry| {
            found = (entry.reference == reference).then_some(entry.transfer).or(found)
        };
        self.scan_sent(sender, since, through, note).await?;
        match found {
            Some(id) => Ok(Lookup::Found(self.receipt(id).await?.into())),
            None => Ok(Lookup::Absent { through }),
        }
    }

    /// All money by the suite of its keys. This alone is one node's word, with no proof.
    pub async fn supply(&self) -> Result<Supply> {
        self.read(async |node| node.supply().await).await
    }

    /// A file that proves `subject` offline: by hashes alone if it is not above the checkpoint.
    pub async fn prove(&self, subject: Subject) -> Result<ProofFile> {
        if let Subject::Transfer(receipt) = &subject {
            receipt.check_inclusion()?;
        }
        let (header, support) = self.block(subject.header().height).await?;
        let file = self.proof_file(subject, support);
        if *file.subject.header() != header {
            return Err(keyturn_chain::Distrust::OtherBlock(header.height).into());
        }
        Ok(file)
    }

    pub(super) fn proof_file(&self, subject: Subject, support: Support) -> ProofFile {
        let (mut handovers, mut checkpoint_header) = (Vec::new(), None);
        if matches!(support, Support::Certificate { .. }) {
            let height = subject.header().height;
            checkpoint_header = self.0.trust.read().checkpoint_header().cloned();
            let trusted = self.0.handovers.lock();
            handovers
                .extend(trusted.iter().take_while(|next| next.header.height < height).cloned());
        }
        ProofFile { network: self.network(), subject, support, handovers, checkpoint_header }
    }

    async fn verify_record(
        &self,
        node: &Node,
        record: TransferRecord,
        is_wanted: impl Fn(&Order) -> bool,
    ) -> Result<Receipt> {
        let receipt = record.receipt.0;
        receipt.check_inclusion().map_err(|rejection| node.bad_answer(rejection))?;
        if !is_wanted(&receipt.transfer.order) {
            return Err(node.bad_answer("its receipt is of another transfer"));
        }
        self.confirm(node, &receipt.header, Duration::ZERO).await?;
        Ok(receipt)
    }

    /// Asks the nodes, and again for a while if they will soon be able to answer.
    pub(super) async fn read<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(Node) -> F,
    ) -> Result<T> {
        let give_up = Instant::now() + READ_PATIENCE;
        loop {
            match self.pool().ask(&read).await {
                Err(error) if error.is_passing() && Instant::now() < give_up => {
                    sleep(READ_PAUSE).await
                }
                answer => return answer,
            }
        }
    }
}

pub(super) fn behind(node: &Node, height: Height) -> Error {
    node.lacks(ErrorCode::CatchingUp, format_args!("it has not reached height {height}"))
}
