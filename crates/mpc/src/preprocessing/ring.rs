//! Who is the king of a batch, and the order of the other four seats in its ring.

use std::array;

use super::SEAT_COUNT;

/// The number of seats in the ring.
pub(super) const RING_LENGTH: usize = SEAT_COUNT - 1;
/// The number of seats, at the start of the ring, that draw the king's resharing from a stream.
pub(super) const SEEDED_SEAT_COUNT: usize = 2;

/// The rings of one epoch. Light seats are never kings and come first in every ring, which halves
/// their traffic. Privacy holds for any king and any order.
#[derive(Clone, Copy)]
pub(super) struct Rings {
    /// By king, the seats in the order of its ring.
    orders: [[usize; RING_LENGTH]; SEAT_COUNT],
    is_light: [bool; SEAT_COUNT],
}

impl Rings {
    /// Returns `None` if there are more light seats than seeded positions.
    pub fn new(is_light: [bool; SEAT_COUNT]) -> Option<Self> {
        let orders = array::from_fn(|king| {
            let mut order = array::from_fn(|position| (king + 1 + position) % SEAT_COUNT);
            order.sort_by_key(|&seat| !is_light[seat]);
            order
        });
        let light_count = is_light.iter().filter(|&&is_light| is_light).count();
        (light_count <= SEEDED_SEAT_COUNT).then_some(Self { orders, is_light })
    }

    /// Returns the king of the batch `index`. The seats that are not light take turns.
    pub fn get_king(&self, index: u64) -> usize {
        let mut kings = (0..SEAT_COUNT).filter(|&seat| !self.is_light[seat]);
        let turn = index % kings.clone().count() as u64;
        kings.nth(turn as usize).expect("turn is below the count")
    }

    /// Returns the seat at `position` of the ring of `king`.
    pub fn get_seat(&self, king: usize, position: usize) -> usize {
        self.orders[king][position % RING_LENGTH]
    }

    /// Returns the position of `seat` in the ring of `king`, which is [`RING_LENGTH`] for the king.
    pub fn get_position(&self, king: usize, seat: usize) -> usize {
        (self.orders[king].iter())
            .position(|&other| other == seat)
            .unwrap_or(RING_LENGTH)
    }
}
