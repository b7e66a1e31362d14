//! The two encodings of orders, witnesses and entries.
//!
//! Whatever protocol versions 1 to 4 could say keeps their bytes, and so its id and signatures. Only
//! what they could not say has version 5's form. A decoder refuses that form for anything else, so
//! each value has one encoding.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountKind, Action, Annex, BadDispatch, Details, Entry, Life, Order, Payment, Witness,
    read_marked, write_marked,
};

/// Comes before an order's `after`. No action starts with it.
const AFTER_MARK: u8 = 0xff;
/// Comes before what version 5 adds to an order or an entry. No action or role starts with it.
const V5_MARK: u8 = 0xfe;
/// Comes before an entry's annex. No role starts with it.
const ANNEX_MARK: u8 = 0xfd;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Form {
    Early,
    V5,
}

impl Form {
    #[inline]
    fn v5_if(is_needed: bool) -> Self {
        if is_needed { Self::V5 } else { Self::Early }
    }

    #[inline]
    fn of<'a>(mut payments: impl Iterator<Item = &'a Payment>) -> Self {
        Self::v5_if(payments.any(|payment| !payment.details.is_none()))
    }

    /// Checks that a value which was read in this form is one whose form is `due`.
    #[inline]
    fn require(self, due: impl FnOnce() -> Self) -> io::Result<()> {
        if self == Self::V5 && due() == Self::Early {
            return Err(invalid("version 5's form is only for what earlier versions cannot say"));
        }
        Ok(())
    }

    #[inline(always)]
    fn write_added(self, field: &impl BorshSerialize, writer: &mut impl Write) -> io::Result<()> {
        if self == Self::V5 { field.serialize(writer) } else { Ok(()) }
    }

    #[inline(always)]
    fn read_added<T: BorshDeserialize + Default>(self, reader: &mut impl Read) -> io::Result<T> {
        if self == Self::V5 { read(reader) } else { Ok(T::default()) }
    }

    #[inline]
    fn write_payment(self, payment: &Payment, writer: &mut impl Write) -> io::Result<()> {
        (payment.reference, payment.receiver, payment.amount).serialize(writer)?;
        self.write_added(&payment.details, writer)
    }

    #[inline(always)]
    fn read_payment(self, reader: &mut impl Read) -> io::Result<Payment> {
        let (reference, receiver, amount) = (read(reader)?, read(reader)?, read(reader)?);
        Ok(Payment { reference, receiver, amount, details: self.read_added(reader)? })
    }

    #[inline(always)]
    fn write_action(self, action: &Action, writer: &mut impl Write) -> io::Result<()> {
        match action {
            Action::Pay { receiver, amount } => {
                0_u8.serialize(writer)?;
                receiver.serialize(writer)?;
                amount.serialize(writer)
            }
            Action::Open { keys, amount, kind, asset: None } => {
                (1_u8, keys, amount).serialize(writer)?;
                self.write_added(kind, writer)
            }
            Action::Rekey { keys, proof } => (2_u8, keys, proof).serialize(writer),
            Action::Bulk { receiver, amount, rest } => {
                (3_u8, receiver, amount, rest.len() as u32).serialize(writer)?;
                rest.iter().try_for_each(|payment| self.write_payment(payment, writer))
            }
            Action::Claim { keys, grant } => (4_u8, keys, grant).serialize(writer),
            Action::Cancel => 5_u8.serialize(writer),
            Action::Open { keys, amount, kind, asset: Some(code) } => {
                (6_u8, keys, amount, kind, code).serialize(writer)
            }
            Action::Issue { amount } => (7_u8, amount).serialize(writer),
            Action::Redeem { amount } => (8_u8, amount).serialize(writer),
            Action::Suspend { account, suspension } => {
                (9_u8, account, suspension).serialize(writer)
            }
            Action::Hold { receiver, amount, blocks, terms } => {
                (10_u8, receiver, amount, blocks, terms).serialize(writer)
            }
            Action::Accept(pledge) => (11_u8, pledge).serialize(writer),
            Action::Decline(pledge) => (12_u8, pledge).serialize(writer),
            Action::Expire(pledge) => (13_u8, pledge).serialize(writer),
            Action::Atomic { leg, rest } => (14_u8, leg, rest).serialize(writer),
            Action::Message(message) => (15_u8, message).serialize(writer),
            Action::End(end) => (16_u8, end).serialize(writer),
            Action::Dispatch(dispatch) => (17_u8, dispatch).serialize(writer),
            Action::Amend(amendment) => (18_u8, amendment).serialize(writer),
            Action::Publish(publication) => (19_u8, publication).serialize(writer),
            Action::Lock { account, is_locked } => (20_u8, account, is_locked).serialize(writer),
        }
    }

    #[inline]
    fn read_action<R: Read>(self, tag: u8, reader: &mut R) -> io::Result<Action> {
        Ok(match tag {
            0 => Action::Pay { receiver: read(reader)?, amount: read(reader)? },
            1 => {
                let (keys, amount) = read(reader)?;
                Action::Open { keys, amount, kind: self.read_added(reader)?, asset: None }
            }
            2 => Action::Rekey { keys: read(reader)?, proof: read(reader)? },
            3 => {
                let (receiver, amount) = read(reader)?;
                let rest = read_list(reader, |reader| self.read_payment(reader))?.into();
                Action::Bulk { receiver, amount, rest }
            }
            4 => Action::Claim { keys: read(reader)?, grant: read(reader)? },
            _ if self == Self::Early => return Err(invalid("the order's action is unknown")),
            5 => Action::Cancel,
            6 => {
                let (keys, amount, kind, code) = read(reader)?;
                Action::Open { keys, amount, kind, asset: Some(code) }
            }
            7 => Action::Issue { amount: read(reader)? },
            8 => Action::Redeem { amount: read(reader)? },
            9 => Action::Suspend { account: read(reader)?, suspension: read(reader)? },
            10 => {
                let (receiver, amount, blocks, terms) = read(reader)?;
                Action::Hold { receiver, amount, blocks, terms }
            }
            11 => Action::Accept(read(reader)?),
            12 => Action::Decline(read(reader)?),
            13 => Action::Expire(read(reader)?),
            14 => Action::Atomic { leg: read(reader)?, rest: read_list(reader, read)?.into() },
            15 => Action::Message(read(reader)?),
            16 => Action::End(read(reader)?),
            17 => Action::Dispatch(read(reader)?),
            18 => Action::Amend(read(reader)?),
            19 => Action::Publish(read(reader)?),
            20 => Action::Lock { account: read(reader)?, is_locked: read(reader)? },
            _ => return Err(invalid("the order's action is unknown")),
        })
    }
}

pub(crate) fn write_member_action(action: &Action, writer: &mut impl Write) -> io::Result<()> {
    Form::V5.write_action(action, writer)
}

/// The action of a dispatch's member. One that is itself a dispatch is refused unread, so that no input
/// nests deeply.
pub(crate) fn read_member_action(reader: &mut impl Read) -> io::Result<Action> {
    match read(reader)? {
        17 => Err(io::Error::other(BadDispatch::Action)),
        tag => Form::V5.read_action(tag, reader),
    }
}

impl Order {
    #[inline(always)]
    pub(crate) fn form(&self) -> Form {
        match &self.action {
            _ if self.life == Life::Long || !self.details.is_none() => Form::V5,
            Action::Pay { .. }
            | Action::Open { kind: AccountKind::Lasting, asset: None, .. }
            | Action::Rekey { .. }
            | Action::Claim { .. } => Form::Early,
            Action::Bulk { rest, .. } => Form::of(rest.iter()),
            _ => Form::V5,
        }
    }

    #[inline(always)]
    fn write(&self, writer: &mut impl Write) -> io::Result<()> {
        let form = self.form();
        self.sender.serialize(writer)?;
        self.reference.serialize(writer)?;
        self.last_valid.serialize(writer)?;
        write_marked(writer, [AFTER_MARK], self.after())?;
        form.write_added(&V5_MARK, writer)?;
        form.write_added(&matches!(self.life, Life::Long), writer)?;
        form.write_added(&self.details, writer)?;
        form.write_action(&self.action, writer)
    }

    #[inline(never)]
    fn write_any(&self, writer: &mut impl Write) -> io::Result<()> {
        self.write(writer)
    }
}

/// A node encodes each payment about six times. The first arm lets the compiler make a short copy of the
/// code for those.
impl BorshSerialize for Order {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.action {
            Action::Pay { .. } => self.write(writer),
            _ => self.write_any(writer),
        }
    }
}

impl BorshDeserialize for Order {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (sender, reference, last_valid, first) = read(reader)?;
        let (form, life, details, tag) = match first {
            AFTER_MARK => {
                let (after, tag) = read(reader)?;
                (Form::Early, Life::After(Arc::new(after)), Details::NONE, tag)
            }
            V5_MARK => {
                let (is_long, details, tag) = read(reader)?;
                (Form::V5, if is_long { Life::Long } else { Life::Window }, details, tag)
            }
            tag => (Form::Early, Life::Window, Details::NONE, tag),
        };
        let action = form.read_action(tag, reader)?;
        let order = Self { sender, reference, last_valid, life, details, action };
        form.require(|| order.form()).map(|()| order)
    }
}

impl BorshSerialize for Witness {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Single(signatures) => (0_u8, signatures).serialize(writer),
            Self::Rekey { signatures, proof } => (1_u8, signatures, proof).serialize(writer),
            Self::Atomic { signatures, members } => (4_u8, signatures, members).serialize(writer),
            Self::Dispatch { signatures, members, dropped, unused } => {
                (5_u8, signatures, members, dropped, unused).serialize(writer)
            }
            Self::Bulk { signatures, members, dropped } => {
                let form = Form::of(dropped.iter().map(|(_, payment)| payment));
                let tag: u8 = if form == Form::Early { 2 } else { 3 };
                (tag, signatures, members, dropped.len() as u32).serialize(writer)?;
                dropped.iter().try_for_each(|(place, payment)| {
                    place.serialize(writer)?;
                    form.write_payment(payment, writer)
                })
            }
        }
    }
}

impl BorshDeserialize for Witness {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let form = match u8::deserialize_reader(reader)? {
            0 => return Ok(Self::Single(read(reader)?)),
            1 => return Ok(Self::Rekey { signatures: read(reader)?, proof: read(reader)? }),
            2 => Form::Early,
            3 => Form::V5,
            4 => return Ok(Self::Atomic { signatures: read(reader)?, members: read(reader)? }),
            5 => {
                let (signatures, members, dropped, unused) = read(reader)?;
                return Ok(Self::Dispatch { signatures, members, dropped, unused });
            }
            _ => return Err(invalid("the kind of witness is unknown")),
        };
        let (signatures, members) = read(reader)?;
        let dropped = read_list(reader, |reader| Ok((read(reader)?, form.read_payment(reader)?)))?;
        form.require(|| Form::of(dropped.iter().map(|(_, payment)| payment)))?;
        Ok(Self::Bulk { signatures, members, dropped })
    }
}

impl BorshSerialize for Entry {
    #[inline(always)]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.height, self.position, &self.transfer, &self.reference).serialize(writer)?;
        write_marked(writer, [V5_MARK], Some(&self.details).filter(|it| !it.is_none()))?;
        write_marked(writer, [ANNEX_MARK], self.annex.as_deref())?;
        (self.role, &self.counterparty, self.amount, self.outcome, self.balance).serialize(writer)
    }
}

impl BorshDeserialize for Entry {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (height, position, transfer, reference) = read(reader)?;
        let (marked, next): (Option<Details>, u8) = read_marked(reader, [V5_MARK])?;
        let (annex, role): (Option<Annex>, _) =
            read_marked(&mut [next].chain(&mut *reader), [ANNEX_MARK])?;
        let (form, details) = (Form::v5_if(marked.is_some()), marked.unwrap_or_default());
        form.require(|| Form::v5_if(!details.is_none()))?;
        let (counterparty, amount, outcome, balance) = read(reader)?;
        Ok(Self {
            height,
            position,
            transfer,
            reference,
            details,
            annex: annex.map(Arc::new),
            role,
            counterparty,
            amount,
            outcome,
            balance,
        })
    }
}

#[inline(always)]
fn read<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

/// A list of a bulk's members. Its count comes from outside, so it reserves room for no more than a
/// bulk may have.
pub(crate) fn read_list<R: Read, T>(
    reader: &mut R,
    item: impl Fn(&mut R) -> io::Result<T>,
) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    let mut items = Vec::with_capacity(count.min(Order::MAX_MEMBERS));
    for _ in 0..count {
        items.push(item(reader)?);
    }
    Ok(items)
}

fn invalid(cause: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}
