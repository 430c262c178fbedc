//! A worker's two slots: one for a guard for reads, and one for a guard for whatever causes a push.
//!
//! No relay then sees both ends of a message. The send link opens with an outbox, or else soon after the first answer, and
//! is kept in silence, since a cold send takes two more round trips.

use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_mail::Error;
use swarmpost_map::Duty;
use swarmpost_wire::LEVEL;
use swarmpost_wire::link::{LinkId, Notice, Obstacle};

use crate::context::Context;
use crate::link::{Link, Owed};
use crate::slot::{GuardSlot, Setting};
use crate::timing::{HOLD, REST, SLACK, TRY_GAP_MAX};

/// On a shorter one, a handshake is soon made whenever it is needed.
const FAR_ROUND_TRIP: Duration = Duration::from_millis(300);

/// One guard alone may only be behind with the map.
const REFUSALS_TO_BELIEVE: u32 = 2;

pub(crate) struct GuardSlots {
    /// By [`place`].
    slots: [GuardSlot; 2],
    /// When the worker went online.
    online_at: Option<Moment>,
    /// Whether anything is to be read, and whether the worker means to stay for more.
    pub is_reading: bool,
    pub is_staying: bool,
    /// Whether it has new mail pushed.
    pub is_following: bool,
    /// Whether it has enough groups to fill the link as soon as the first mail has come.
    pub has_many_groups: bool,
    /// From when a send link is kept without an outbox.
    spare_link_at: Option<Moment>,
    timer: Option<Moment>,
    /// Why the last dial failed, until a guard lets the worker in.
    pub obstacle: Option<Obstacle>,
    /// How many guards in a row have refused the device, and whether the last did so for its program and not its pass.
    refusals: (u32, bool),
    /// Whether no relay answers, though links may still be open.
    pub is_cut_off: bool,
}

/// Where a guard's duty has its things, in a pair.
pub(crate) fn place(duty: Duty) -> usize {
    usize::from(duty == Duty::Send)
}

impl GuardSlots {
    pub(crate) fn new() -> Self {
        Self {
            slots: Duty::GUARDS.map(GuardSlot::new),
            online_at: None,
            is_reading: false,
            is_staying: false,
            is_following: false,
            has_many_groups: false,
            spare_link_at: None,
            timer: None,
            obstacle: None,
            refusals: (0, false),
            is_cut_off: false,
        }
    }

    pub(crate) fn link(&self, duty: Duty) -> Option<&Link> {
        self.slots[place(duty)].link.as_ref()
    }

    pub(crate) fn link_mut(&mut self, duty: Duty) -> Option<&mut Link> {
        self.slots[place(duty)].link.as_mut()
    }

    pub(crate) fn find(&mut self, id: LinkId) -> Option<&mut Link> {
        self.slots.iter_mut().find_map(|slot| slot.find(id))
    }

    /// Whether a read is waiting for the first handshake of the read link.
    pub(crate) fn is_read_link_near(&self, now: Moment) -> bool {
        self.is_reading && self.slots[place(Duty::Read)].is_link_near(now)
    }

    /// When the worker's turn may come, while it waits in a read guard's line.
    pub(crate) fn turn_at(&self, now: Moment) -> Option<Moment> {
        self.slots[place(Duty::Read)].turn_at(now)
    }

    /// Whether a guard gives the all-clear, and none denies it. Only those count that could have been heard taking it back.
    pub(crate) fn is_all_clear(&self, now: Moment) -> bool {
        // A guard tells a silent send link nothing, and a NAT may forget a silent read link.
        let send = self.link(Duty::Send).filter(|link| now < link.spoke_at + HOLD);
        let read = self.link(Duty::Read).filter(|link| now < link.heard_at + TRY_GAP_MAX);
        !self.is_cut_off && send.into_iter().chain(read).filter_map(|link| link.all_clear).min() == Some(true)
    }

    pub(crate) fn refusal(&self) -> Option<Error> {
        let (count, is_outdated) = self.refusals;
        (count >= REFUSALS_TO_BELIEVE).then_some(if is_outdated { Error::Outdated } else { Error::BadPass })
    }

    pub(crate) fn set_online(&mut self, cx: &mut Context, online: bool) {
        if online {
            self.online_at.get_or_insert(cx.now);
        } else {
            self.online_at = None;
            self.start_over(cx);
        }
    }

    /// Closes everything, and forgets the back-off. The budget stays as it is.
    pub(crate) fn start_over(&mut self, cx: &mut Context) {
        self.slots.iter_mut().for_each(|slot| slot.close(cx));
        cx.forget_holds();
        let Self { online_at, is_reading, is_staying, is_following, has_many_groups, .. } = *self;
        *self = Self { online_at, is_reading, is_staying, is_following, has_many_groups, ..Self::new() };
    }

    /// Cuts a long back-off short, because a person is waiting.
    pub(crate) fn hurry(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.dialler.hurry());
    }

    /// A member's reply has come.
    pub(crate) fn note_answer(&mut self, now: Moment, duty: Duty) {
        if self.link_mut(duty).is_some_and(|link| !std::mem::replace(&mut link.has_answered, true)) {
            self.slots[place(duty)].dialler.note_success();
            // It leaves the first mail a clear path.
            self.spare_link_at.get_or_insert(now + REST / 2);
        }
    }

    pub(crate) fn on_up(&mut self, cx: &mut Context, id: LinkId, rtt: Duration, is_all_clear: bool) {
        self.slots.iter_mut().for_each(|slot| slot.on_up(cx, id, rtt));
        if !self.slots.iter().any(|slot| slot.explains(rtt)) {
            cx.memory.rtt = rtt;
        }
        self.find(id).into_iter().for_each(|link| link.all_clear = is_all_clear.then_some(true));
    }

    pub(crate) fn on_echo(&mut self, now: Moment, id: LinkId) {
        let tcp = self.find(id).map(|link| {
            (link.heard_at, link.reached_at) = (now, now);
            link.tcp
        });
        self.slots.iter_mut().for_each(|slot| slot.on_echo(now, id, tcp));
    }

    pub(crate) fn on_notice(&mut self, cx: &mut Context, id: LinkId, notice: &Notice) {
        if let Notice::InLine { wait_ms } = *notice {
            return self.slots[place(Duty::Read)].on_line(cx, id, wait_ms);
        }
        let Some(link) = self.find(id) else { return };
        link.note_word(cx.now);
        // Anyone may answer at a name, so only its map, which is signed, is believed.
        if link.key.is_none() {
            return;
        }
        match *notice {
            Notice::Welcome { map_version } => {
                if map_version <= cx.map_cache.version_to_ask_from() {
                    cx.memory.map_checked_at = Some(cx.now);
                }
                (link.is_welcome, cx.memory.used_tcp) = (true, link.tcp);
                (self.refusals, self.obstacle) = ((0, false), None);
            }
            Notice::GoAway { retry_after_ms } => {
                link.leaving = true;
                cx.hold(link.key, Duration::from_millis(retry_after_ms.into()));
            }
            Notice::WrongDuty => (link.leaving, cx.memory.map_checked_at) = (true, Some(cx.now)),
            Notice::Hampered(is_hampered) => {
                link.is_hampered = is_hampered;
                if !is_hampered {
                    link.note_middle_heard(cx.now, 0);
                } else if self.slots.iter().flat_map(|slot| &slot.link).any(|link| link.id == id) {
                    // Those that only seemed to be of no use are now the best hope.
                    cx.pardon();
                }
            }
            Notice::Started { ago_ms } => {
                link.guard_started_at = Some(Moment(cx.now.0.saturating_sub(1000 * u64::from(ago_ms))));
            }
            Notice::AllClear(is_given) => link.all_clear = Some(is_given),
            Notice::Idle => {
                self.spare_link_at = Some(Moment(u64::MAX));
                self.on_closed(cx, id, Obstacle::HungUp);
            }
            Notice::NoLevel | Notice::OtherLevel(..=LEVEL) => {
                self.obstacle = Some(Obstacle::OlderGuard);
                self.on_closed(cx, id, Obstacle::HungUp);
            }
            Notice::BadPass | Notice::OtherLevel(_) => {
                self.refusals = (self.refusals.0 + 1, *notice != Notice::BadPass);
                self.on_closed(cx, id, Obstacle::HungUp);
            }
            Notice::Map(_) | Notice::MapRest(_) | Notice::InLine { .. } => {}
        }
    }

    /// More of an update has come than any link has brought before, so this dial was not in vain.
    pub(crate) fn on_map_progress(&mut self, cx: &mut Context, id: LinkId) {
        cx.memory.map_checked_at = None;
        for slot in &mut self.slots {
            if let Some(link) = slot.find(id) {
                link.has_brought_map = true;
                slot.dialler.note_success();
            }
        }
    }

    pub(crate) fn on_new_map(&mut self, cx: &mut Context) {
        let Some(map) = cx.map_cache.map() else { return };
        cx.memory.guards.refresh(map, cx.random);
        self.slots.iter_mut().for_each(|slot| slot.on_new_map(cx));
    }

    pub(crate) fn on_closed(&mut self, cx: &mut Context, id: LinkId, obstacle: Obstacle) {
        cx.out.push(crate::Output::Close { link: id });
        if self.find(id).is_some_and(|link| !link.spoke && link.key.is_some()) {
            self.obstacle = self.obstacle.take().max(Some(obstacle.clone()));
        }
        self.slots.iter_mut().for_each(|slot| slot.on_closed(cx, id, &obstacle));
    }

    /// Whether [`GuardSlots::advance`] needs to be told truly of the outbox.
    pub(crate) fn heeds_outbox(&self) -> bool {
        self.online_at.is_some()
            && (self.slots[place(Duty::Read)].is_closed()
                || self.link(Duty::Send).is_none_or(|link| link.tcp || link.is_hampered))
    }

    pub(crate) fn advance(&mut self, cx: &mut Context, owed: [Owed; 2], has_outbox: bool) {
        let (Some(online_at), now) = (self.online_at, cx.now) else { return };
        let [read, send] = &mut self.slots;
        let is_send_idle = !owed[place(Duty::Send)].anything;
        let has_map = cx.map_cache.map().is_some();
        // A message that is not under way may be waiting for a read.
        let is_sending_well =
            send.link.as_ref().map_or(has_outbox, |link| !(link.spoke && has_outbox && is_send_idle));
        let is_only_sending = has_map && !self.is_reading && read.is_closed() && is_sending_well;
        // A command that only sends is over by then.
        let read_at = online_at + if is_only_sending { 2 * REST } else { Duration::ZERO };
        // Just behind the first read, so that its handshake comes down while the link has nothing else to bring.
        if self.is_following
            && self.has_many_groups
            && read.link.as_ref().is_some_and(|link| !link.tcp && link.least_rtt >= FAR_ROUND_TRIP)
        {
            self.spare_link_at.get_or_insert(now + SLACK);
        }
        let can_spare = self.is_staying && !cx.memory.used_tcp && cx.budget.is_ample();
        // Until there is a map, one link is enough to ask for it, unless that one waits in line.
        let may_dial = has_map || read.turn_at(now).is_some();
        let send_at = if has_outbox { Some(now) } else { self.spare_link_at.filter(|_| can_spare) };
        let send_at = send_at.filter(|_| may_dial);
        // TCP cannot stay open in silence.
        let idle = send.link.as_ref().filter(|link| link.tcp && !has_outbox && is_send_idle);
        let idle_at = idle.map(|link| link.asked_at + HOLD);
        if idle_at.is_some_and(|at| at <= now) {
            send.close(cx);
        }
        if let Some((send, read)) = send.link.as_mut().zip(read.link.as_mut()) {
            send.share_queue_with(read, now);
            read.wait_behind_upload(send, owed[place(Duty::Send)]);
        }
        self.timer = [Some(read_at), send_at, idle_at].into_iter().flatten().filter(|&at| at > now).min();
        // A send link is sent no updates, however well it works.
        let is_heard = |link: &Link| link.doubted_since.is_none() && now < link.heard_at + HOLD;
        let is_map_followed = read.is_sound() || read.link.as_ref().is_some_and(is_heard);

        let version = cx.map_cache.version_to_ask_from();
        // The read link brings the map, unless it is put off or late.
        let has_other_source =
            read.link.is_some() || read_at <= now && (read.is_closed() || read.is_link_near(now));
        let is_cut_off =
            |slot: &GuardSlot, cx: &Context| slot.cut_off_at(cx.memory.rtt).is_some_and(|at| at <= now);
        let witness = |other: &GuardSlot| other.link.as_ref().map(|link| (link.id, link.tcp));
        let setting = Setting {
            is_wanted: read_at <= now,
            is_awaited: self.is_reading,
            is_following: self.is_following,
            owed: owed[place(Duty::Read)],
            witness: witness(send),
            can_rest: false,
            other_dialled_at: send.working_since(),
            is_other_dialling: send.is_connecting(now),
            map_version: Some(version),
            is_map_followed,
        };
        read.advance(cx, setting);
        let can_rest = is_cut_off(read, cx);
        let setting = Setting {
            is_wanted: send_at.is_some_and(|at| at <= now) && (has_outbox || !can_rest),
            is_awaited: has_outbox,
            is_following: false,
            owed: owed[place(Duty::Send)],
            witness: witness(read),
            can_rest,
            other_dialled_at: read.working_since(),
            is_other_dialling: read.is_connecting(now),
            map_version: (!has_other_source).then_some(version),
            is_map_followed,
        };
        send.advance(cx, setting);
        self.is_cut_off = self.slots.iter().any(|slot| is_cut_off(slot, cx));
    }

    pub(crate) fn next_timer(&self, now: Moment, owed: [Owed; 2]) -> Option<Moment> {
        let timers = self.slots.iter().zip(owed).filter_map(|(slot, owed)| slot.next_timer(now, owed));
        timers.chain(self.timer).min().filter(|_| self.online_at.is_some())
    }
}
