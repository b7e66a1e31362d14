//! The state after a block.

use std::sync::Arc;

use keyturn_chain::{
    Account, AccountId, AccountProof, Amount, Committee, Epochs, Genesis, Height, Reference,
    StateSummary,
};
use keyturn_crypto::{Hash, Keys};
use keyturn_governance::{Governance, Leaders};

use crate::accounts::Accounts;
use crate::clock::Clock;
use crate::holds::Holds;
use crate::references::References;
use crate::registers::Registers;
use crate::verify::Verifier;
use crate::{AllocationError, Log, Place, assets};

/// All that affects the verdicts of later blocks.
#[derive(Debug, Clone)]
pub struct State {
    pub(crate) network: Hash,
    pub(crate) window_blocks: u64,
    pub(crate) epochs: Epochs,
    pub(crate) summary: StateSummary,
    pub(crate) accounts: Accounts,
    pub(crate) references: References,
    pub(crate) log: Option<Log>,
    /// Of each asset.
    pub(crate) supplies: Vec<Amount>,
    pub(crate) holds: Holds,
    pub(crate) registers: Registers,
    pub(crate) governance: Governance,
    pub(crate) clock: Clock,
    /// No part of the state: it only saves work.
    pub(crate) verifier: Arc<Verifier>,
}

impl State {
    /// The state at height 0. `accounts` must be those whose [`allocation`](crate::allocation)
    /// genesis holds.
    pub fn genesis(
        genesis: &Genesis,
        accounts: impl IntoIterator<Item = (Keys, Amount)>,
    ) -> Result<Self, AllocationError> {
        let accounts = Accounts::first(accounts)?;
        if accounts.allocation() != genesis.accounts {
            return Err(AllocationError::NotOfGenesis);
        }
        let references = References::new(Hash::default(), Vec::new());
        let (governance, clock) = (Governance::new(genesis), Clock::starting_at(genesis.time_ms));
        Ok(Self::assemble(
            genesis,
            Height::GENESIS,
            (accounts, Holds::default(), Registers::default()),
            (references, None),
            governance,
            clock,
        ))
    }

    pub(crate) fn assemble(
        genesis: &Genesis,
        height: Height,
        (accounts, holds, registers): (Accounts, Holds, Registers),
        (references, log): (References, Option<Log>),
        governance: Governance,
        clock: Clock,
    ) -> Self {
        let governance = governance.on(genesis, accounts.records.len());
        let summary = summarize(
            height,
            (&accounts, &holds, &registers),
            &references,
            log.as_ref(),
            &governance,
            &clock,
        );
        let (network, window_blocks) = (genesis.hash(), genesis.window_blocks);
        let verifier = Arc::new(Verifier::for_node(network));
        Self {
            network,
            window_blocks,
            epochs: genesis.epochs(),
            summary,
            supplies: accounts.holdings.supplies(),
            accounts,
            references,
            log,
            holds,
            registers,
            governance,
            clock,
            verifier,
        }
    }

    pub(crate) fn summarize_again(&mut self) {
        let Self {
            accounts, holds, registers, references, log, governance, clock, summary, ..
        } = self;
        *summary = summarize(
            summary.height,
            (accounts, holds, registers),
            references,
            log.as_ref(),
            governance,
            clock,
        );
    }

    /// The height of the last block that was applied.
    pub fn height(&self) -> Height {
        self.summary.height
    }

    pub fn summary(&self) -> &StateSummary {
        &self.summary
    }

    pub fn root(&self) -> Hash {
        self.summary.root()
    }

    pub fn time_ms(&self) -> u64 {
        self.clock.time_ms()
    }

    /// The clock after the open height, if its proposer's shows `clock_ms`.
    pub(crate) fn clock_after(&self, clock_ms: u64) -> Clock {
        self.clock.after(self.committee(), self.height().next(), clock_ms)
    }

    pub fn governance(&self) -> &Governance {
        &self.governance
    }

    /// The committee of the open height.
    pub fn committee(&self) -> &Arc<Committee> {
        self.governance.committee()
    }

    /// The leaders of the open height.
    pub fn leaders(&self) -> Leaders {
        self.governance.leaders()
    }

    pub fn account(&self, id: &AccountId) -> Option<Account> {
        Some(self.accounts.record(self.accounts.number(id)?).expand())
    }

    /// The account with its path to the state root.
    pub fn prove_account(&self, id: &AccountId) -> Option<AccountProof> {
        let position = self.accounts.number(id)?;
        Some(AccountProof {
            account: self.accounts.record(position).expand(),
            position,
            path: self.accounts.path(position),
            state: self.summary,
        })
    }

    /// The transfer that used `reference`, for as long as that is held.
    pub fn find(&self, sender: &AccountId, reference: &Reference) -> Option<Place> {
        self.references.find(&self.log_key(sender, reference)?)
    }
}

fn summarize(
    height: Height,
    (accounts, holds, registers): (&Accounts, &Holds, &Registers),
    references: &References,
    log: Option<&Log>,
    governance: &Governance,
    clock: &Clock,
) -> StateSummary {
    StateSummary {
        log: log.map(Log::summary),
        books: log.map(|_| {
            assets::books(
                governance,
                &accounts.holdings.supplies(),
                holds.slots.tree(),
                registers.summary(),
            )
        }),
        height,
        accounts: accounts.summary(),
        key_widths: accounts.widths.digest(),
        references: references.span().digest(),
        governance: governance.digest(),
        clock: clock.digest(),
    }
}
