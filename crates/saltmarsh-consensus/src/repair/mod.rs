//! Both sides of repair: when and whom to ask (C3), and how much to answer (C4).

mod budget;
mod quota;
mod requests;
mod shared_budget;
#[cfg(test)]
mod tests;

pub(crate) use self::budget::{ResponseBudget, ResponseKind};
pub(crate) use self::requests::{Item, RepairRequests};
