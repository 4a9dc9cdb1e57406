//! Loop unrolling that does not depend on the optimization level.

/// Expands `$body` once per `$value`, so that indexed state arrays can stay in registers.
macro_rules! unroll {
    ($index:ident, [$($value:literal),+], $body:block) => {
        $({
            let $index: usize = $value;
            $body
        })+
    };
}

pub(crate) use unroll;
