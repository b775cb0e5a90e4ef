package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pmesh.weaver.Java25;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.net.CookieManager;
import java.net.HttpCookie;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.text.DecimalFormat;
import java.text.MessageFormat;
import java.util.List;
import java.util.Map;
import javax.naming.directory.Attribute;
import javax.naming.directory.Attributes;
import javax.naming.directory.BasicAttribute;
import javax.naming.directory.BasicAttributes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.aop.interceptor.ConcurrencyThrottleInterceptor;

/** What no rule names is one place, and a part gives its label to whoever reads the whole. */
@Timeout(120)
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "BanJNDI"})
class UnknownHoldersTest extends PlacesFixture {
  @Test
  void stableValuesAndMemorySegments() throws Exception {
    Java25.assertPasses("NewHolders.java");
  }

  @Test
  void aBufferBehindAHandle() throws Exception {
    VarHandle ints = MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    assertCarries(
        () -> ByteBuffer.allocate(4),
        (buffer, value) -> ints.set(buffer, 0, value.length()),
        buffer -> buffer.getInt(0));
    assertCarries(
        () -> ByteBuffer.allocate(4),
        (buffer, value) -> buffer.putInt(0, value.length()),
        buffer -> (int) ints.get(buffer, 0));
  }

  @Test
  void aPartThatTheWholeHandsOut() throws Exception {
    assertCarries(
        () -> new BasicAttributes("memberOf", "everyone"),
        (entry, value) -> entry.get("memberOf").add(value),
        Object::toString);
    assertCarries(
        () -> new MessageFormat("{0,number,#}"),
        (text, value) -> ((DecimalFormat) text.getFormats()[0]).setPositivePrefix(value),
        MessageFormat::toPattern);
  }

  @Test
  void aPartThatWasPutInTheWhole() throws Exception {
    Attribute groups = new BasicAttribute("memberOf");
    Attributes entry = new BasicAttributes();
    entry.put(groups);
    entry.put("mail", "ann@example.com");
    request(() -> groups.add(readReligion()));
    assertRaises(() -> assertThat(entry.toString()).contains("a faith"));
    assertDoesNotRaise(() -> entry.get("mail").get());
  }

  @Test
  void aPartOfAPart() throws Exception {
    URI site = URI.create("http://localhost/");
    assertCarries(
        () -> {
          CookieManager jar = new CookieManager();
          HttpCookie cookie = new HttpCookie("segment", "none");
          cookie.setPath("/");
          jar.getCookieStore().add(site, cookie);
          return jar;
        },
        (jar, value) -> jar.getCookieStore().getCookies().get(0).setValue(value),
        jar -> jar.get(site, Map.of()));
  }

  @Test
  void aFrameworksPartThatAnotherFrameworkReads() throws Exception {
    ObjectMapper json = new ObjectMapper();
    assertCarries(
        () -> List.of(new ConcurrencyThrottleInterceptor()),
        (all, value) -> all.get(0).setConcurrencyLimit(value.length()),
        json::writeValueAsString);
  }
}
