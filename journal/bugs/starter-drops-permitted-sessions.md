# starter-drops-permitted-sessions

**Found by** an independent tester (a model).

**How it showed.** With persistent sessions in a folder that the policy lists, a restart lost every labelled attribute.

**Cause.** Boot destroys its beans, the enforcer among them, and then the web server. Only then does Tomcat save its sessions, and the closed enforcer refused each label.

**Fix.** A bean that depends on the enforcer destroys the web server, so Spring does that first. It works for an `Enforcer` bean of the application's too, which a later close of the starter's own would not.

**Cost.** Tomcat's context now stops before the application's beans are destroyed, as in a standalone Tomcat. Its connectors had stopped by then already.
A service that stops while it has no lease cannot decide, and by the code still leaves labelled attributes out.

**Test.** `ShutdownTest`: an attribute notes whether the enforcer still decides while it is saved. Without the fix it was refused.
