//! The routes that need the token.

pub const PAYMENTS: &str = "/v1/payments";
pub const PAYMENT: &str = "/v1/payments/{reference}";
pub const RECEIPT: &str = "/v1/payments/{reference}/receipt";
pub const ATOMIC: &str = "/v1/atomic";
pub const HOLD: &str = "/v1/holds/{id}";
pub const ACCEPT: &str = "/v1/holds/{id}/accept";
pub const DECLINE: &str = "/v1/holds/{id}/decline";
pub const ACCOUNT: &str = "/v1/account";
pub const INCOMING: &str = "/v1/incoming";
pub const RECEIVED: &str = "/v1/incoming/{payer}/{reference}";
pub const ISO_20022: &str = "/v1/iso20022";
pub const INBOX: &str = "/v1/iso20022/inbox";
pub const MESSAGE: &str = "/v1/iso20022/messages/{id}";
pub const DISCLOSE: &str = "/v1/iso20022/disclose";
pub const STATEMENT: &str = "/v1/statement";
pub const SUPPLY: &str = "/v1/supply";
pub const ISSUE: &str = "/v1/issue";
pub const REDEEM: &str = "/v1/redeem";
pub const SUSPEND: &str = "/v1/suspend";
pub const REINSTATE: &str = "/v1/reinstate";
pub const DRAW_TERMS: &str = "/v1/terms/draw";
pub const CHECK_TERMS: &str = "/v1/terms/check";
pub const HOLD_TERMS: &str = "/v1/terms/hold";
pub const SETTLE_TERMS: &str = "/v1/terms/settle";
