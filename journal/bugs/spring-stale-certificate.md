# spring-stale-certificate

**Found by** an independent tester (a model), in the starter that 3a39c74 added.

**How it showed.** After a renewal in place, the web server went on showing the old certificate.

**Cause.** The starter gave Boot three file names, which it reads once.

**Fix.** `ServerCertificate` gives Boot a bundle, and updates it when the credentials' certificate or authorities change. The suggested bundle over our own key manager
would not have worked: by Boot's source, its Tomcat takes only a bundle's key stores.

**Cost.** One thread that looks four times a second.

**Test.** `ServicesTest.theServerShowsARenewedCertificate`.
