//! Running a model to the end of its state space, or to its first counterexample.

use std::fmt::Debug;
use std::hash::Hash;
use std::num::NonZeroUsize;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

use crate::HONEST_COUNT;

/// Validator `index` of a permuted state is validator `permutation[index]` of the original.
pub(crate) type Permutation = [usize; HONEST_COUNT];

const PERMUTATIONS: [Permutation; 6] = [
    [0, 1, 2],
    [0, 2, 1],
    [1, 0, 2],
    [1, 2, 0],
    [2, 0, 1],
    [2, 1, 0],
];

/// A model whose actions and properties treat all honest validators alike.
pub trait SymmetricModel: Model {
    /// Returns the same state for every permutation of the validators of `state`.
    fn find_representative(state: &Self::State) -> Self::State;
}

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct SearchOptions {
    #[arg(long, global = true, default_value = "2")]
    pub thread_count: NonZeroUsize,
    /// Search breadth first and without symmetry reduction: slower, but counterexamples are short.
    #[arg(long = "breadth-first", global = true)]
    pub is_breadth_first: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Counterexample {
    pub property: &'static str,
    pub actions: Vec<String>,
}

#[derive(Debug)]
pub struct Report {
    pub state_count: usize,
    pub counterexample: Option<Counterexample>,
    /// Situations that the model is meant to cover, but that the search did not reach.
    pub unreached_properties: Vec<&'static str>,
}

/// Checks every reachable state of `model`, up to a permutation of the validators.
pub fn check_model<M>(model: M, options: SearchOptions) -> Report
where
    M: SymmetricModel + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + Ord + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let builder = model
        .checker()
        .threads(options.thread_count.get())
        .finish_when(HasDiscoveries::AnyFailures);
    if options.is_breadth_first {
        build_report(&builder.spawn_bfs().join())
    } else {
        build_report(
            &builder
                .symmetry_fn(M::find_representative)
                .spawn_dfs()
                .join(),
        )
    }
}

/// Returns the lowest result of `permute_validators` over all permutations.
pub(crate) fn find_lowest_permutation<S: Ord>(permute_validators: impl Fn(Permutation) -> S) -> S {
    let states = PERMUTATIONS.into_iter().map(permute_validators);
    states.min().expect("PERMUTATIONS is not empty")
}

fn build_report<M>(checker: &impl Checker<M>) -> Report
where
    M: Model<State: Clone + Hash + PartialEq, Action: Clone + Debug + PartialEq>,
{
    let mut report = Report {
        state_count: checker.unique_state_count(),
        counterexample: None,
        unreached_properties: Vec::new(),
    };
    for property in checker.model().properties() {
        match (property.expectation, checker.discovery(property.name)) {
            (Expectation::Sometimes, None) => report.unreached_properties.push(property.name),
            (Expectation::Always, Some(path)) if report.counterexample.is_none() => {
                let actions = path
                    .into_actions()
                    .into_iter()
                    .map(|action| format!("{action:?}"));
                report.counterexample = Some(Counterexample {
                    property: property.name,
                    actions: actions.collect(),
                });
            }
            _ => {}
        }
    }
    report
}
