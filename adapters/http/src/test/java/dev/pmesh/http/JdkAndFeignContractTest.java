package dev.pmesh.http;

import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(
    value = Binding.class,
    names = {"JDK", "JDK_ASYNC", "FEIGN"})
class JdkAndFeignContractTest extends StockClientContract {}
