# Spring AI's chat memory drops labels

**Found by** an independent tester (a model), [in PetClinic](../adopting-petclinic.md) with Spring AI 2.1.1, at 58e0555a.

**How it showed.** A chat made the model call a tool that lists owners. Sending the result to the model was blocked, as the policy demands.
But `MessageChatMemoryAdvisor` had kept that result. The next chats of that conversation, which only said hello, sent the telephones to the model until they left the memory's window.
That happened in both of two tries under an enforcing policy, nine times in each.

**Likely cause.** The agent lists all of `org.springframework.` as a framework, so the memory has no barriers. One framework object stores the result and hands it out, and the application never touches it.
That makes it one of the [unseen places](unseen-places.md), but one where the application cannot keep a `Sealed`.

**What stops it.** With `one_label: true` on the service, no telephone reached the model. That process's ordinary chats were then blocked too.

**Fix.** The chat memory's package is now woven, like the other parts of frameworks that keep their callers' data. Another framework's store that is not on that list has the same gap.

**Test.** `ChatMemoryTest` uses Spring AI's own memory, and failed without the fix. PetClinic was not run again.
