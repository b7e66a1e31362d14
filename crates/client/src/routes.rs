//! A method for each route of the API.

use itertools::Itertools;
use keyturn_api::paths::{self, fill};
use keyturn_api::{
    AccountRecord, AncestryQuery, AncestryRecord, BlockRecord, Commit, CommitQuery, ControlRecord,
    ControlSubmission, Encoded, EnvelopeQuery, Envelopes, FactProofs, FollowQuery, HandoverDiffs,
    HandoverQuery, Handovers, Health, JointProgress, LogProofs, NextCommittee, Progress,
    ScheduleReport, SentPage, SentQuery, Standings, StandingsQuery, StatementQuery,
    StatementRecord, Status, Supply, TransferRecord, Validators,
};
use keyturn_chain::control::Control;
use keyturn_chain::{
    AccountId, Evidence, Fact, Genesis, Handover, Height, Reference, StatementPage, Transfer,
    TransferId, encode,
};

use crate::{Frames, Node, Result};

impl Node {
    pub async fn status(&self) -> Result<Status> {
        self.get(paths::STATUS, &()).await
    }

    /// Passes if the node is caught up and sees commits.
    pub async fn ready(&self) -> Result<()> {
        self.get::<Health>(paths::READY, &()).await.map(drop)
    }

    /// Passes once the node has confirmed with its peers that it has the newest block.
    pub async fn confirm_present(&self) -> Result<()> {
        self.get::<Standings>(paths::STANDINGS, &StandingsQuery::of_nobody()).await.map(drop)
    }

    pub async fn genesis(&self) -> Result<Genesis> {
        self.get(paths::GENESIS, &()).await
    }

    pub async fn block(&self, height: Height) -> Result<BlockRecord> {
        self.get(&fill(paths::BLOCK, height), &()).await
    }

    pub async fn evidence(&self, height: Height) -> Result<Evidence> {
        self.get_binary(&fill(paths::EVIDENCE, height), &()).await
    }

    /// The header at `height`, and the hash path from it to the later one at `to`.
    pub async fn ancestry(&self, height: Height, to: Height) -> Result<AncestryRecord> {
        self.get(&fill(paths::ANCESTRY, height), &AncestryQuery { to }).await
    }

    /// The next page of the changes of committee after the one numbered `after`, and whether more
    /// follow.
    pub async fn handovers(&self, after: u32) -> Result<(Vec<Handover>, bool)> {
        let page: Handovers = self.get_binary(paths::HANDOVERS, &HandoverQuery { after }).await?;
        let handovers: Vec<_> = page.handovers.into_iter().map(|Encoded(each)| each).collect();
        let more = handovers.last().is_some_and(|last| last.committee.number < page.newest);
        Ok((handovers, more))
    }

    /// As [`Self::handovers`], each as its difference from the committee before.
    pub async fn handover_diffs(&self, after: u32) -> Result<HandoverDiffs> {
        self.get_binary(paths::HANDOVER_DIFFS, &HandoverQuery { after }).await
    }

    /// The header at `height`, and the committee that it names for the next height.
    pub async fn next_committee(&self, height: Height) -> Result<NextCommittee> {
        self.get_binary(&fill(paths::NEXT_COMMITTEE, height), &()).await
    }

    pub async fn commits(&self, query: &CommitQuery) -> Result<Frames<Commit>> {
        self.get_frames(paths::COMMITS, query).await
    }

    /// Returns once the node has taken the transfers. Their results follow in the stream.
    pub async fn submit(&self, transfers: &[&Transfer]) -> Result<Frames<Progress>> {
        self.post_orders(paths::TRANSFERS, encode(transfers), || senders(transfers)).await
    }

    /// As [`Self::submit`], with an answer that is far smaller and quicker to verify.
    pub async fn submit_for_joint_proofs(
        &self,
        transfers: &[&Transfer],
    ) -> Result<Frames<JointProgress>> {
        let path = format!("{}?joint_proofs=true", paths::TRANSFERS);
        self.post_orders(&path, encode(transfers), || senders(transfers)).await
    }

    pub async fn transfer(&self, id: TransferId) -> Result<TransferRecord> {
        self.get(&fill(paths::TRANSFER, id), &()).await
    }

    /// The transfer that holds `sender`'s `reference`.
    pub async fn reference(
        &self,
        sender: AccountId,
        reference: Reference,
    ) -> Result<TransferRecord> {
        self.get(&fill(&fill(paths::REFERENCE, sender), reference), &()).await
    }

    /// The log's entries for up to 1,024 of `sender`'s references, from protocol version 5. `None`
    /// means that it has none of them.
    pub async fn log_entries(
        &self,
        sender: AccountId,
        references: &[Reference],
    ) -> Result<Option<LogProofs>> {
        self.post_binary(&fill(paths::LOG_ENTRIES, sender), encode(references)).await
    }

    /// The log's entries for up to 1,024 `facts`, unverified. `None` means that it has none of them.
    pub async fn facts(&self, facts: &[Fact]) -> Result<Option<FactProofs>> {
        self.post_binary(paths::FACTS, encode(facts)).await
    }

    /// The sealed messages that `account` has received at `height`, unverified.
    pub async fn envelopes(&self, account: AccountId, height: Height) -> Result<Envelopes> {
        self.get_long_binary(
            &fill(paths::ENVELOPES, account),
            &EnvelopeQuery { height, receipts: false },
        )
        .await
    }

    pub async fn account(&self, id: AccountId) -> Result<AccountRecord> {
        self.get(&fill(paths::ACCOUNT, id), &()).await
    }

    pub async fn statement(
        &self,
        id: AccountId,
        query: &StatementQuery,
    ) -> Result<StatementRecord> {
        self.get(&fill(paths::STATEMENT, id), query).await
    }

    /// The proof in [`Self::statement`] alone, which is a quarter of its length.
    pub async fn statement_page(
        &self,
        id: AccountId,
        query: &StatementQuery,
    ) -> Result<StatementPage> {
        self.get_long_binary(&fill(paths::STATEMENT, id), query).await
    }

    pub async fn sent(&self, id: AccountId, from: Height, to: Height) -> Result<SentPage> {
        self.get_binary(&fill(paths::SENT, id), &SentQuery { from, to }).await
    }

    /// Pages of the statement without end. `None` is a sign of life.
    pub async fn follow(
        &self,
        id: AccountId,
        query: &FollowQuery,
    ) -> Result<Frames<Option<StatementPage>>> {
        self.get_frames(&fill(paths::FOLLOW, id), query).await
    }

    pub async fn supply(&self) -> Result<Supply> {
        self.get(paths::SUPPLY, &()).await
    }

    /// In a closed network it names accounts only if the client speaks for a validator or a reader.
    pub async fn schedule(&self) -> Result<ScheduleReport> {
        let report: ScheduleReport = self.get(paths::SCHEDULE, &()).await?;
        if report.hides_accounts && self.gets_overseers_token().await {
            return self.get(paths::SCHEDULE, &()).await;
        }
        Ok(report)
    }

    pub async fn validators(&self) -> Result<Validators> {
        self.get(paths::VALIDATORS, &()).await
    }

    /// Submits a control message and waits for its commit.
    pub async fn control(&self, control: Control) -> Result<ControlRecord> {
        self.post(paths::CONTROLS, &ControlSubmission { control: Encoded(control) }).await
    }
}

fn senders(transfers: &[&Transfer]) -> Vec<AccountId> {
    transfers.iter().map(|it| it.order.sender).unique().take(keyturn_api::MAX_TOKENS).collect()
}
