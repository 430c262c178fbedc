//! What the registrar has ordered for one person, from the command until the book and the lock have both shown it.
//!
//! Another of its devices may have ruled on that person unseen, by a clock that is ahead. A revocation is then made again
//! above that ruling. Any other order fails, since it may be from an old backup, and must undo no revocation.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_envelope::Address;
use swarmpost_staff::Entry;
use swarmpost_staff::sheet::fold;
use swarmpost_wire::lock::{Lock, Ruling};

use super::book::UNPUBLISHED;
use super::names::in_full;
use super::teams::UNSETTLED;
use super::{Failure, Person, Staff};
use crate::Result;
use crate::table::{Kind, Table};

/// By folded ID.
const ORDERS: Table<Order> = Table::new(Kind::Order);
/// Likewise. Each stays until the next order for that person, or the next import.
pub(super) const FAILED: Table<Failure> = Table::new(Kind::FailedOrder);

/// Likewise: the orders that the book and the lock have shown, and that a team or the map has yet to.
const UNFINISHED: Table<(String, Order)> = Table::new(Kind::Unfinished);

const OVERTAKEN: &str = "another of the registrar's devices has revoked or replaced them meanwhile";
const HOLDER_UNKNOWN: &str = "their invite no longer works, but the network has had a loss, and this device may have missed its use. Whoever used it is shut out once their device, or the registrar's that enrolled them, has connected";
const TEAMS_UNKNOWN: &str =
    "this device does not know their teams. Import the spreadsheet to bring those back";

/// New variants go at the end.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Order {
    Revoke,
    Reinstate,
    Replace,
}

impl Staff<'_> {
    pub(super) fn note_order(self, id: &str, order: Order) -> Result<()> {
        FAILED.remove(self.0, fold(id).as_bytes())?;
        UNFINISHED.remove(self.0, fold(id).as_bytes())?;
        ORDERS.put(self.0, fold(id).as_bytes(), &order)
    }

    /// The last order for a row, unless that is wholly in force. `unmet` is [`Staff::unmet_people`].
    pub(super) fn open_order(self, entry: &Entry, unmet: &BTreeSet<Address>) -> Result<Option<Order>> {
        let (tx, subject) = (self.0, fold(&entry.id));
        let unfinished = UNFINISHED.get(tx, subject.as_bytes())?.map(|(_, order)| order);
        let Some(order) = ORDERS.get(tx, subject.as_bytes())?.or(unfinished) else { return Ok(None) };
        // Readers hear of the book through the all-staff list.
        let mut is_open = self.is_queued(entry, unmet)?
            || !UNPUBLISHED.is_empty(tx)?
            || tx.groups().is_changing(&self.own_list())?
            || shuts_out(order, entry) && (!self.is_book_named()? || self.awaits_book_mirror()?);
        for address in entry.addresses() {
            is_open |= tx.locks().is_open(&address)? && !tx.locks().is_looking_at(&address)?;
        }
        Ok(is_open.then_some(order))
    }

    /// Forgets the orders that have come into force everywhere.
    pub(super) fn finish_orders(self) -> Result<()> {
        let tx = self.0;
        if UNFINISHED.is_empty(tx)?
            || !UNPUBLISHED.is_empty(tx)?
            || tx.groups().is_changing(&self.own_list())?
        {
            return Ok(());
        }
        let unmet = self.unmet_people()?;
        for (id, _) in UNFINISHED.all(tx)? {
            if self.person(&id)?.map_or(Ok(None), |person| self.open_order(&person.entry, &unmet))?.is_none()
            {
                UNFINISHED.remove(tx, fold(&id).as_bytes())?;
            }
        }
        Ok(())
    }

    /// Whether the book or a team lacks something of a row.
    pub(super) fn is_queued(self, entry: &Entry, unmet: &BTreeSet<Address>) -> Result<bool> {
        Ok(!self.is_in_book(&entry.id)?
            || UNSETTLED.get(self.0, fold(&entry.id).as_bytes())?.is_some()
            || entry.addresses().any(|address| unmet.contains(&address)))
    }

    /// Whether a revocation waits for the map to name the book. Until then, outsiders' posts can reach that person.
    pub(crate) fn awaits_naming(self) -> Result<bool> {
        for (id, order) in if self.is_book_named()? { Vec::new() } else { UNFINISHED.all(self.0)? } {
            if self.person(&id)?.is_some_and(|person| shuts_out(order, &person.entry)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What is then owed, in words.
    pub(crate) fn naming_text(self) -> Result<String> {
        let book = self.0.staff_list_id()?.unwrap_or_default();
        Ok(format!(
            "shutting the revoked out of outsiders' groups, which waits until the network's map names your staff list. If that lasts, have the operator run `swarmpost network books add {book}`"
        ))
    }

    fn is_book_named(self) -> Result<bool> {
        let named = self.0.groups().named_books()?;
        Ok(self.organisation()?.is_none_or(|by| named.contains(&by.book)))
    }

    /// What is to stand of a row that was `own`, and is `merged` with rulings that were made in ignorance of its order.
    pub(super) fn uphold_order(self, own: &Entry, mut merged: Entry) -> Result<Entry> {
        match ORDERS.get(self.0, fold(&own.id).as_bytes())? {
            Some(Order::Revoke) if own.ruling.is_revoked && !merged.ruling.is_revoked => {
                merged.ruling = self.next_ruling(&merged, true)
            }
            Some(Order::Reinstate | Order::Replace)
                if merged.ruling.is_revoked || merged.generation != own.generation =>
            {
                self.fail_order(own, OVERTAKEN)?
            }
            _ => {}
        }
        Ok(merged)
    }

    /// Takes into its owner's row the ruling of the `lock` in force. The book may lack it, or be shut to this device.
    pub(super) fn take_ruling(self, address: &Address, lock: &Lock) -> Result<()> {
        let Some(old) = self.person_at(address)? else { return Ok(()) };
        let (ruling, known) = (lock.ruling(), old.entry.ruling_for(address));
        if ruling <= known || old.entry.former.contains(address) || lock.employer() != self.organisation()? {
            return Ok(());
        }
        let mut entry = old.entry.clone();
        if ruling.serial < Ruling::FOR_GOOD {
            entry.ruling = ruling;
        } else if self.is_recovering()? {
            entry = entry.under(entry.generation, ruling);
        } else if self.is_registrar()? {
            // Only the book can say what has become of their invite.
            let is_undone = ORDERS.get(self.0, fold(&entry.id).as_bytes())? == Some(Order::Reinstate);
            return if is_undone { self.fail_order(&entry, OVERTAKEN) } else { Ok(()) };
        } else {
            entry.holder = None;
            entry.former.insert(*address);
        }
        let undoes_order = ruling.serial == known.serial + 1 && self.is_in_book(&entry.id)?;
        if !undoes_order {
            entry = self.uphold_order(&old.entry, entry)?;
        }
        let new = Person { entry, ..old.clone() };
        if self.is_registrar()? { self.decide(Some(&old), &new) } else { self.put(Some(&old), &new) }?;
        self.follow(&[(Some(old.entry), new.entry)])
    }

    /// Ends a row's order, if it has one that the book and the locks have shown.
    pub(super) fn end_order(self, id: &str) -> Result<()> {
        let Some(order) = ORDERS.get(self.0, fold(id).as_bytes())? else { return Ok(()) };
        let Some(Person { entry, teams, .. }) = self.person(id)? else { return Ok(()) };
        let holder = entry.holder.as_ref().map(|holder| holder.address);
        if !self.is_in_book(id)? || holder.map_or(Ok(false), |holder| self.0.locks().is_open(&holder))? {
            return Ok(());
        }
        UNFINISHED.put(self.0, fold(id).as_bytes(), &(id.to_owned(), order))?;
        let lacks_teams = holder.is_some() && teams.is_none() && !self.has_teams(&entry, &Default::default());
        if order == Order::Reinstate && lacks_teams {
            return self.fail_order(&entry, TEAMS_UNKNOWN);
        }
        let is_invite = match order {
            Order::Revoke => holder.is_none(),
            Order::Replace => entry.former.is_empty(),
            Order::Reinstate => false,
        };
        if is_invite && self.may_lack_holders()? {
            return self.fail_order(&entry, HOLDER_UNKNOWN);
        }
        ORDERS.remove(self.0, fold(id).as_bytes())
    }

    pub(crate) fn has_order_for(self, address: &Address) -> Result<bool> {
        let Some(Person { entry, .. }) = self.person_at(address)? else { return Ok(false) };
        Ok(ORDERS.get(self.0, fold(&entry.id).as_bytes())?.is_some())
    }

    /// The IDs of up to `limit` rows that have an order which the book lacks.
    pub(super) fn unpublished_orders(self, limit: usize) -> Result<Vec<String>> {
        let places = ORDERS.places_after(self.0, None, u32::MAX)?.into_iter();
        places.filter_map(|place| UNPUBLISHED.get_at(self.0, place).transpose()).take(limit).collect()
    }

    pub(super) fn is_in_book(self, id: &str) -> Result<bool> {
        Ok(UNPUBLISHED.get(self.0, fold(id).as_bytes())?.is_none())
    }

    fn fail_order(self, entry: &Entry, why: &str) -> Result<()> {
        let (tx, subject) = (self.0, fold(&entry.id));
        let what = match ORDERS.get(tx, subject.as_bytes())? {
            Some(Order::Revoke) => "revoking",
            Some(Order::Replace) => "replacing",
            _ => "reinstating",
        };
        let text = format!("{what} {} is not done: {why}", in_full(entry));
        ORDERS.remove(tx, subject.as_bytes())?;
        FAILED.put(tx, subject.as_bytes(), &Failure { id: entry.id.clone(), text })
    }
}

fn shuts_out(order: Order, entry: &Entry) -> bool {
    order != Order::Reinstate && entry.addresses().any(|address| entry.active() != Some(address))
}
