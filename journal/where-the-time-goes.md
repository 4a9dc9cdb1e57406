# Where the time goes

## The question for real machines

One machine cannot run 151 validators and 2,000 clients at 10,000 single transfers/s: its cores saturate first.
Which stage of a request is slow at that size, and are the validators then computing, sending, syncing or waiting?
