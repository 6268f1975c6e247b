# A worker kept the part ids of evicted groups without a bound

- **Found by.** An earlier audit of the code by a model. It takes 8 bytes for each file, so ending a worker of 128 MB would need millions of files, which was not tried.
- **Fix.** The ids have a 64th of the pool's size. At that limit, groups whose records were displaced are forgotten, and otherwise no further group is stored.
- **Failed attempt.** A reservation in the pool cannot be evicted, and refused a query that needs the whole pool.
- **Test.** `DiskTierTest.boundsPartIdsOfStoredGroupsAndForgetsDisplacedOnes`.
