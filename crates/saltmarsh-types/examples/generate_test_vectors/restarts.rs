//! The vectors of restart records. One restart reverses the first chain from height 4, and a later
//! one the second chain from height 3.

use saltmarsh_types::testing::{
    TestChain, TestConfig, TestNetwork, build_restart_record, certify_restart,
};
use saltmarsh_types::{Encode, Proof, RestartHistory, View};

use crate::manifest::Vector;
use crate::writer::{VALID, Writer, get_epoch_anchor, get_validators_path};

const TIP_HEIGHT: u64 = 6;

fn extend_chain(chain: &mut TestChain) {
    while chain.last_block().header.height.0 < TIP_HEIGHT {
        chain.append_block(Vec::new(), Vec::new());
    }
}

/// Returns the chain whose restart block is at `height` in `view`, and `history` with its record.
fn restart_chain(
    (chain, history): (&TestChain, &RestartHistory),
    height: u64,
    view: u64,
) -> (TestChain, RestartHistory) {
    let mut chain = chain.fork_at(height - 1);
    let block = chain.append_block_with(Vec::new(), Vec::new(), |header| header.view = View(view));
    let record = build_restart_record(history, &block.header);
    let history = certify_restart(history, record, chain.validators());
    extend_chain(&mut chain);
    (chain, history)
}

pub fn write_vectors(writer: &mut Writer) {
    let genesis = TestNetwork::new(&TestConfig::default()).genesis;
    writer.write_json("anchors/genesis.json", &genesis);
    writer.write_json(&get_validators_path(0), genesis.validator_set());
    let (mut first, empty) = (TestChain::new(&genesis), RestartHistory::default());
    extend_chain(&mut first);
    let (second, one) = restart_chain((&first, &empty), 4, 2000);
    // Its view is below those of the chain that it reverses.
    let (third, two) = restart_chain((&second, &one), 3, 1000);

    let mut unlinked = two.to_bytes();
    // A byte of the first record's `block_digest`.
    unlinked[80] ^= 1;
    for (name, contents) in [
        ("empty", empty.to_bytes()),
        ("one", one.to_bytes()),
        ("two", two.to_bytes()),
        ("unlinked", unlinked),
        ("trailing-byte", [two.to_bytes(), vec![0]].concat()),
    ] {
        writer.write_file(&format!("anchors/{name}.restarts"), &contents);
    }

    let mut add_vector = |name: &str, restarts, proof: Proof, link: Option<Proof>, error| {
        let link_path = format!("links/{name}.proof");
        let links = link.map(|link| writer.write_file(&link_path, &link.to_bytes()));
        writer.record_vector(Vector {
            restarts: Some(format!("anchors/{restarts}.restarts")),
            links: links.into_iter().collect(),
            ..writer.write_vector(name, &proof.to_bytes(), &get_epoch_anchor(0), error)
        });
    };
    let prove = |chain: &TestChain, height| chain.prove_blocks(height, &[height]);
    let link = |chain: &TestChain, heights: [u64; 2]| Some(chain.prove_blocks(6, &heights));
    let own_link = second.prove_blocks(6, &[4, 5]);
    #[rustfmt::skip]
    let cases = [
        ("no-restart", "empty", prove(&first, 6), None, VALID),
        ("below-the-restart", "one", prove(&first, 3), None, VALID),
        ("restart-block", "one", prove(&second, 4), None, VALID),
        ("restart-block-is-claimed", "one", own_link, None, VALID),
        ("linked-to-the-restart", "one", prove(&second, 5), link(&second, [4, 5]), VALID),
        ("linked-to-the-second-restart", "two", prove(&third, 5), link(&third, [3, 5]), VALID),
        ("not-linked-to-the-restart", "one", prove(&second, 5), None, "missing_link"),
        ("reversed-at-the-restart-height", "one", prove(&first, 4), None, "pin_conflict"),
        ("reversed-above-the-restart", "one", prove(&first, 5), link(&first, [4, 5]), "reversed"),
        ("kept-claim-with-a-reversed-certificate", "one", first.prove_blocks(5, &[1]), None, "reversed"),
        ("reversed-by-the-second-restart", "two", prove(&first, 3), None, "pin_conflict"),
        ("reversed-in-a-higher-view", "two", prove(&second, 5), link(&third, [3, 5]), "pin_conflict"),
        ("restart-records-are-not-linked", "unlinked", prove(&first, 1), None, "malformed_file"),
        ("restart-history-with-a-trailing-byte", "trailing-byte", prove(&first, 1), None, "malformed_file"),
    ];
    for (name, restarts, proof, link, error) in cases {
        add_vector(name, restarts, proof, link, error);
    }
}
