//! A member answers heartbeats, but its generation traffic does not arrive.

mod support;

use support::{World, get_member, to_duration};

/// Higher seats wait for the member's keys, so the kings miss their contributions too.
#[test]
fn member_that_stalls_the_start_of_every_epoch_loses_its_seat() {
    for member in (0..5).map(get_member) {
        let mut world = World::start(member.member.into(), 2);
        world.filter = Box::new(move |sender, _, message| sender != member || !message.is_bulk());
        // The restart begins an epoch before any batch has waited for the member.
        world.boot_worker(member);
        world.run_load(to_duration(6000));
        world.assert_no_double_work(3000);
    }
}
