//! How posts leave and arrive. In the outbox a post waits under its group's key, and is sealed for the record in force.

use std::collections::BTreeSet;
use std::sync::Arc;

use swarmpost_base::{MailboxId, PublicKey, SigningKey};
use swarmpost_envelope::{Address, GroupKeys, MailboxKeys};
use swarmpost_group::Authors;
use swarmpost_group::tracker::{Standing, Tracker, Trouble, View};
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::{Item, Op, Refusal};
use swarmpost_wire::record::{Known, RecordId, RecordPage};

use super::{Groups, Kept};
use crate::Result;
use crate::social::Membership;

const UNMOVED: &str = "the group's admin has not connected with this release yet. If they never will, give the list from `group members` to `group create --from`, and send the posts there with `group move-posts`";
const UNVOUCHED: &str = "its swarm has had a loss, which may have let a removed person back in. Posts wait until each of its admins has run `group vouch`, or you go on with `group join`";
pub(super) const OWN_WORD: &str = "its swarm has had a loss, which may have let a removed person back in, and posts wait for you as its admin. Sync any of your other devices that has changed it, check its members, and run `group vouch`";
const DISPUTED: &str = "its swarm has had a loss, and an admin has since been put out who may have known of a removal. Posts wait until you have checked its members and admins, and go on with `group join`";
const LEAVER_HAS_KEY: &str = "somebody who has left or been revoked, or a device that was signed out, could still read new posts. Posts wait until any of its admins has connected and shut them out, or you go on with `group join`";
const LOCK_UNREAD: &str = "a member has signed a device out, which can read new posts until their own swarm answers. Posts wait for that, or until you remove them or go on with `group join`";
const NEWS_LATE: &str = "the network has not yet said whether one of its members has been revoked or has left. Posts wait for that, even urgent ones, unless you go on with `group join`";
const BOOK_MAY_LACK: &str = "the network has had a loss, and may have forgotten that one of its members has been revoked. Posts wait until the organisation's registrar has connected, unless you go on with `group join`";
const NEEDS_LINK: &str =
    "this device must first change the group, and no courier carries that. Posts wait for a link";
const ADMINS_REVOKED: &str = "its admins have all been revoked, and could still read new posts, since only an admin can put anybody out. Make a new group of the others, and send the posts there with `group move-posts`";

/// What is to be done with a group's queued posts.
pub(crate) enum Route {
    /// Seal them with these keys, name this record, and sign with this key.
    Open(GroupKeys, RecordId, SigningKey),
    /// The device is busy with the group's record.
    Wait,
    /// They cannot go, for this reason, unless the worker's mail says otherwise.
    Held(String),
}

impl Groups<'_> {
    /// The way out for the posts that wait under `queue`, or `None` if that is a mailbox and no group.
    pub(crate) fn route(self, queue: &MailboxId) -> Result<Option<Route>> {
        let held = |reason: &str| Ok(Some(Route::Held(reason.to_owned())));
        let Some(kept) = self.get(&queue.0)? else {
            return match self.0.group(&queue.0)?.map(|group| group.membership) {
                None if !self.is_lost(&queue.0)? => Ok(None),
                Some(Membership::Removed | Membership::Closed) => held("you are no longer in the group"),
                Some(_) if self.has_epochs(&queue.0)? => held(UNMOVED),
                _ => held("this device has lost the group's keys, and fetches them when it syncs"),
            };
        };
        let tracker = &kept.tracker;
        if self.are_admins_revoked(&kept)? {
            return held(ADMINS_REVOKED);
        }
        if let Some(question) = self.question_of_posts(&kept)?
            && tracker.posting().is_some_and(View::may_post)
        {
            return held(&format!("posts wait for your answer, since {question}"));
        }
        if self.awaits_sign_outs(&queue.0)? {
            return if self.is_checking_locks(&queue.0)? { Ok(Some(Route::Wait)) } else { held(LOCK_UNREAD) };
        }
        if let Some((view, (number, key))) = tracker.posting().zip(tracker.keys.last()) {
            let keys = GroupKeys::of_record(tracker.entry.charter.mailbox, view.read_key(), *number, key.0);
            return match view.post_key() {
                Some(signer) => {
                    let wait = self.is_checking_locks(&queue.0)?.then_some(Route::Wait);
                    Ok(self.unproved_route(&kept)?.or(wait).or(Some(Route::Open(
                        keys,
                        view.known.id,
                        signer,
                    ))))
                }
                None if view.state.closed => held("the group is closed"),
                None => held("only the group's admins may post, and the posters whom they choose"),
            };
        }
        match tracker {
            Tracker { view: None, .. } if tracker.can_get_keys() && kept.must_move => {
                held("the group is from an earlier release, and this device has yet to carry it over")
            }
            Tracker { trouble: Some(trouble), .. } => held(&trouble.to_string()),
            Tracker { readmitted, .. } if tracker.can_get_keys() => {
                match (readmitted.first(), self.decisions(&queue.0)?.failed_removal()) {
                    (Some(person), _) => held(&self.undone_removal(person)?),
                    (_, Some(removal)) => {
                        held(&format!("posts wait for your answer, since {}", self.0.question_text(removal)?))
                    }
                    _ if !tracker.waits_for_admin() || tracker.is_busy() => Ok(Some(Route::Wait)),
                    _ if !tracker.awaits_admins() => held(LEAVER_HAS_KEY),
                    _ if self.awaits_own_word(&kept)? => held(OWN_WORD),
                    _ if tracker.is_disputed() => held(DISPUTED),
                    _ => held(UNVOUCHED),
                }
            }
            _ => held("you are no longer in the group"),
        }
    }

    /// Whether a group's posts wait for a write of this device's, which no courier carries.
    pub(crate) fn needs_link(self, key: &PublicKey) -> Result<bool> {
        let Some((kept, Route::Wait)) = self.get(key)?.zip(self.route(&MailboxId(*key))?) else {
            return Ok(false);
        };
        let tracker = &kept.tracker;
        let owes_record =
            tracker.reading().is_some() && !tracker.is_in_doubt() && tracker.posting().is_none();
        Ok(tracker.is_removing()
            || tracker.is_founding()
            || owes_record
            || matches!(self.unproved_route(&kept)?, Some(Route::Wait)))
    }

    /// Whether the worker could post, and nobody is left who would put the revoked out.
    pub(super) fn are_admins_revoked(self, kept: &Kept) -> Result<bool> {
        let view = kept.tracker.view.as_ref().filter(|view| kept.tracker.is_in() && view.may_post());
        let admins = view.map_or(&[][..], |view| &view.state.admins);
        for admin in admins {
            if !self.is_revoked(&admin.address)? {
                return Ok(false);
            }
        }
        Ok(!admins.is_empty())
    }

    /// Has the posts looked at again that may have waited since one of `people` was a revoked admin.
    pub(crate) fn hear_of_return(self, people: &BTreeSet<Address>) -> Result<()> {
        for kept in if people.is_empty() { Vec::new() } else { self.all()? } {
            let mut admins = kept.tracker.view.iter().flat_map(|view| &view.state.admins);
            if admins.any(|admin| people.contains(&admin.address)) {
                self.0.changes.borrow_mut().outbox.push(MailboxId(kept.key()));
            }
        }
        Ok(())
    }

    /// Why a group's posts cannot go, if that will last.
    pub(crate) fn hold(self, key: &PublicKey) -> Result<Option<String>> {
        Ok(match self.route(&MailboxId(*key))? {
            Some(Route::Held(reason)) => Some(reason),
            _ if self.needs_link(key)? && self.0.courier().is_in_use()? => Some(NEEDS_LINK.to_owned()),
            _ if !self.awaits_news(key)? => None,
            _ if self.may_books_lack(key)? => Some(BOOK_MAY_LACK.to_owned()),
            _ => Some(NEWS_LATE.to_owned()),
        })
    }

    /// Has a group's record fetched again. Returns whether that can bring new keys.
    pub(crate) fn doubt(self, key: &PublicKey) -> Result<bool> {
        let is_in = self.get(key)?.is_none_or(|kept| kept.tracker.can_get_keys());
        if is_in { self.update(key, |kept| kept.tracker.doubt()).map(|()| true) } else { Ok(false) }
    }

    /// Hears why the posts under `queue` were refused. Returns whether that only calls for the record to be fetched.
    pub fn take_as_news(self, queue: &MailboxId, refusal: &Refusal) -> Result<bool> {
        match refusal {
            Refusal::Stale => self.doubt(&queue.0),
            Refusal::Lost(era) => self.hear_refusal(&queue.0, *era),
            _ => Ok(false),
        }
    }

    /// The request that posts `items`, which are sealed for `record`.
    pub(crate) fn post(self, queue: &MailboxId, record: RecordId, items: Vec<Item>) -> Result<Op> {
        let era = self.get(&queue.0)?.map(|kept| kept.tracker.era()).unwrap_or_default();
        let books = Some(self.named_books()?.iter().map(swarmpost_map::book_print).collect());
        Ok(Op::PostIn { era, record, is_exact: false, books, items })
    }

    /// The key that fetches a group's mail, and the record that it is of.
    pub(crate) fn reader(self, key: &PublicKey) -> Result<Option<(SigningKey, Known)>> {
        Ok(self.get(key)?.and_then(|kept| kept.tracker.view).map(|view| (view.read_key(), view.known)))
    }

    /// Every key that a group's posts may be sealed with. Each opens only those of its members.
    pub(crate) fn opening_keys(self, key: &PublicKey) -> Result<Vec<MailboxKeys>> {
        let Some(tracker @ Tracker { view: Some(view), keys, entry, .. }) =
            &self.get(key)?.map(|kept| kept.tracker)
        else {
            return Ok(Vec::new());
        };
        let keys = keys.iter().map(|(epoch, key)| (*epoch, key.0));
        Ok(opening_keys(entry.charter.mailbox, view.read_key(), keys, self.authors(tracker)?))
    }

    /// The record that the device has of a group.
    pub(crate) fn held_record(self, key: &PublicKey) -> Result<Held> {
        Ok(self.archive(key)?.held().clone())
    }

    /// The read key and the keys of posts, as they were for a read that a device which had `held` got `pages` for.
    /// A worker who has since left by choice gets none.
    pub(crate) fn keys_as_of(
        self,
        key: &PublicKey,
        held: Held,
        pages: &[RecordPage],
    ) -> Result<Option<(SigningKey, Vec<MailboxKeys>)>> {
        let Some(Kept { tracker, .. }) = self.get(key)? else { return Ok(None) };
        let is_wanted = (tracker.can_get_keys() || tracker.standing() == Standing::Removed)
            && tracker.trouble != Some(Trouble::FormerAdmin);
        let group = if is_wanted { tracker.open_answer(&self.0.keys()?, held, pages) } else { None };
        Ok(group.map(|group| {
            let (keys, authors) = (group.seal_keys().into_iter(), Some(Arc::new(group.authors())));
            (group.read_key(), opening_keys(tracker.entry.charter.mailbox, group.read_key(), keys, authors))
        }))
    }

    fn undone_removal(self, person: &Address) -> Result<String> {
        let name = self.0.name_or_address(person)?;
        Ok(format!(
            "the group's swarm lost the removal of {name}, and an admin must make it again, unless you go on with `group join`"
        ))
    }
}

/// The latest first. Each opens only the posts of those who could post under it, if the `authors` are known.
fn opening_keys(
    mailbox: MailboxId,
    read: SigningKey,
    keys: impl DoubleEndedIterator<Item = (u32, [u8; 32])>,
    authors: Option<Arc<Authors>>,
) -> Vec<MailboxKeys> {
    let opening = |(epoch, key)| {
        let (keys, authors) = (GroupKeys::of_record(mailbox, read.clone(), epoch, key), authors.clone());
        MailboxKeys::Group(
            keys.only_from(move |author| authors.as_ref().is_none_or(|all| all.include(author, epoch))),
        )
    };
    keys.rev().map(opening).collect()
}
