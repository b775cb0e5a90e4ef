# kafka-task-gaps

Open bugs that those who fixed their neighbours, or an independent tester (a model), saw in the code. Nobody has run them, and none has a test yet.

| Bug | What the code does |
| --- | --- |
| kafka-task-gaps | A record that Kafka can never take throws in the task and is not held against the input. One unwrapped task object that two calls queue at once is waited for once |
