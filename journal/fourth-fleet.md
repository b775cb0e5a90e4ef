# The whole fleet, for two minutes at its full rate

**The questions,** which one machine cannot answer:

1. With [the storm of logins](bugs/logins-given-up.md) mended, how much completes at 400,000 a second for two minutes, with consent, and what do deaths cost at that rate?
2. Which rate holds once the services are warm?

A tenth rehearses first, and asks three smaller ones:

3. Is judging quick, now that it reads each doubted record once, and several partitions at a time?
4. On [the last fleet](third-fleet.md) about 11 threads of a machine waited for a core while it was 17% idle. Does the network's tunnel wait among them, or does a wake-up that takes a core from another thread cost more than it gains?
5. What is the tax there, with the sides in turns?
