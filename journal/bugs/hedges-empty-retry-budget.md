# Hedges emptied the budget of retries

- **Found by.** A model that read the code.
- **Symptom.** 34 hedges on 60 workers took all but 8 of the 2,048 tokens. A query whose second attempt failed then had no third.
- **Cause.** Hedges, which only save time, and retries, without which a query fails, had equal claims.
- **Fix.** Hedges leave 1,024 further tokens to retries.
- **Cost.** A burst of failures can cause that many more attempts.
- **Test.** `RetryPolicyTest.keepsRetriesAfterWideHedgesHaveTakenAllTheyMay`, of the rule alone.
