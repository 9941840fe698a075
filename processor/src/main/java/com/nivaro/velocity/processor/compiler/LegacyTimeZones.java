package com.nivaro.velocity.processor.compiler;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.nivaro.velocity.processor.window.TimeZoneRules;
import org.jspecify.annotations.Nullable;

/**
 * The time zone rules of schemas that release 0.1.0 stored, which hold only a zone's name. Every replica takes them from
 * this one table instead of its JDK, so replicas agree from the first entry that they replay. The table is part of the
 * stored format: never update it.
 */
public final class LegacyTimeZones {
    /**
     * Release 2026a of the IANA database (public domain) from July 2024 on, as in the JDK that built 0.1.0. Each entry has
     * the names of zones and the numbers of their {@link TimeZoneRules}.
     */
    public static final String TABLE = """
            Africa/Abidjan Africa/Accra Africa/Bamako Africa/Banjul Africa/Bissau Africa/Conakry Africa/Dakar
            Africa/Freetown Africa/Lome Africa/Monrovia Africa/Nouakchott Africa/Ouagadougou Africa/Sao_Tome
            Africa/Timbuktu America/Danmarkshavn Atlantic/Reykjavik Atlantic/St_Helena Etc/GMT Etc/GMT+0 Etc/GMT-0
            Etc/GMT0 Etc/Greenwich Etc/UCT Etc/UTC Etc/Universal Etc/Zulu GMT GMT0 Greenwich Iceland UCT UTC Universal
            Zulu = 0 0;
            Africa/Addis_Ababa Africa/Asmara Africa/Asmera Africa/Dar_es_Salaam Africa/Djibouti Africa/Kampala
            Africa/Mogadishu Africa/Nairobi Antarctica/Syowa Asia/Aden Asia/Amman Asia/Baghdad Asia/Bahrain
            Asia/Damascus Asia/Istanbul Asia/Kuwait Asia/Qatar Asia/Riyadh Etc/GMT-3 Europe/Istanbul Europe/Kirov
            Europe/Minsk Europe/Moscow Europe/Simferopol Europe/Volgograd Indian/Antananarivo Indian/Comoro
            Indian/Mayotte Turkey W-SU = 10800 0;
            Africa/Algiers Africa/Bangui Africa/Brazzaville Africa/Douala Africa/Kinshasa Africa/Lagos Africa/Libreville
            Africa/Luanda Africa/Malabo Africa/Ndjamena Africa/Niamey Africa/Porto-Novo Africa/Tunis Etc/GMT-1 = 3600 0;
            Africa/Blantyre Africa/Bujumbura Africa/Gaborone Africa/Harare Africa/Johannesburg Africa/Juba
            Africa/Khartoum Africa/Kigali Africa/Lubumbashi Africa/Lusaka Africa/Maputo Africa/Maseru Africa/Mbabane
            Africa/Tripoli Africa/Windhoek Etc/GMT-2 Europe/Kaliningrad Libya = 7200 0;
            Africa/Cairo Egypt = 10800 1 1730408400 7200 4 24 5 0 1 7200 7200 10800 10 26 5 0 1 7200 10800 7200;
            Africa/Casablanca Africa/El_Aaiun = 3600 130 1740276000 0 3628800 3600 27216000 0 3024000 3600 27820800 0
            3024000 3600 27216000 0 3628800 3600 27216000 0 3024000 3600 27216000 0 3628800 3600 27216000 0 3024000 3600
            27820800 0 3024000 3600 27216000 0 3628800 3600 27216000 0 3024000 3600 27216000 0 3628800 3600 27216000 0
            3628800 3600 27216000 0 3024000 3600 27216000 0 3628800 3600 27216000 0 3024000 3600 27820800 0 3024000 3600
            27216000 0 3628800 3600 27216000 0 3024000 3600 27216000 0 3628800 3600 27216000 0 3628800 3600 27216000 0
            3024000 3600 27216000 0 3628800 3600 27216000 0 3024000 3600 27820800 0 3024000 3600 27216000 0 3628800 3600
            27216000 0 3024000 3600 27216000 0 3628800 3600 27216000 0 3628800 3600 27216000 0 3024000 3600 27216000 0
            3628800 3600 27216000 0 3024000 3600 27820800 0 3024000 3600 27216000 0 3628800 3600 27216000 0 3024000 3600
            27216000 0 3628800 3600 27216000 0 3628800 3600 27216000 0 3024000 3600 27216000 0 3628800 3600 27216000 0
            3024000 3600 27820800 0 3024000 3600 27216000 0 3628800 3600 27216000 0 3024000 3600 27216000 0 3628800 3600
            27216000 0 3628800 3600 27216000 0 3024000 3600 27216000 0 3628800 3600 27216000 0 3024000 3600 27820800 0
            3024000 3600 27216000 0 3628800 3600 27216000 0 3024000 3600 27216000 0 3628800 3600 27216000 0 3628800 3600
            27216000 0 3024000 3600 27216000 0 3628800 3600 27216000 0 3024000 3600 27820800 0 3024000 3600 27216000 0
            3628800 3600 27216000 0 3024000 3600 27216000 0 3628800 3600 27216000 0 3024000 3600 27820800 0 3024000 3600
            27216000 0 3628800 3600 27216000 0 3024000 3600 27820800 0 3024000 3600 27216000 0 3628800 3600;
            Africa/Ceuta Arctic/Longyearbyen Atlantic/Jan_Mayen CET Europe/Amsterdam Europe/Andorra Europe/Belgrade
            Europe/Berlin Europe/Bratislava Europe/Brussels Europe/Budapest Europe/Busingen Europe/Copenhagen
            Europe/Gibraltar Europe/Ljubljana Europe/Luxembourg Europe/Madrid Europe/Malta Europe/Monaco Europe/Oslo
            Europe/Paris Europe/Podgorica Europe/Prague Europe/Rome Europe/San_Marino Europe/Sarajevo Europe/Skopje
            Europe/Stockholm Europe/Tirane Europe/Vaduz Europe/Vatican Europe/Vienna Europe/Warsaw Europe/Zagreb
            Europe/Zurich MET Poland = 7200 1 1729990800 3600 3 25 7 3600 0 3600 3600 7200 10 25 7 3600 0 3600 7200
            3600;
            America/Adak America/Atka US/Aleutian = -32400 1 1730631600 -36000 3 8 7 7200 1 -36000 -36000 -32400 11 1 7
            7200 1 -36000 -32400 -36000;
            America/Anchorage America/Juneau America/Metlakatla America/Nome America/Sitka America/Yakutat US/Alaska =
            -28800 1 1730628000 -32400 3 8 7 7200 1 -32400 -32400 -28800 11 1 7 7200 1 -32400 -28800 -32400;
            America/Anguilla America/Antigua America/Aruba America/Barbados America/Blanc-Sablon America/Boa_Vista
            America/Campo_Grande America/Caracas America/Cuiaba America/Curacao America/Dominica America/Grenada
            America/Guadeloupe America/Guyana America/Kralendijk America/La_Paz America/Lower_Princes America/Manaus
            America/Marigot America/Martinique America/Montserrat America/Port_of_Spain America/Porto_Velho
            America/Puerto_Rico America/Santo_Domingo America/St_Barthelemy America/St_Kitts America/St_Lucia
            America/St_Thomas America/St_Vincent America/Tortola America/Virgin Brazil/West Etc/GMT+4 SystemV/AST4 =
            -14400 0;
            America/Araguaina America/Argentina/Buenos_Aires America/Argentina/Catamarca
            America/Argentina/ComodRivadavia America/Argentina/Cordoba America/Argentina/Jujuy
            America/Argentina/La_Rioja America/Argentina/Mendoza America/Argentina/Rio_Gallegos America/Argentina/Salta
            America/Argentina/San_Juan America/Argentina/San_Luis America/Argentina/Tucuman America/Argentina/Ushuaia
            America/Bahia America/Belem America/Buenos_Aires America/Catamarca America/Cayenne America/Cordoba
            America/Fortaleza America/Jujuy America/Maceio America/Mendoza America/Montevideo America/Paramaribo
            America/Punta_Arenas America/Recife America/Rosario America/Santarem America/Sao_Paulo Antarctica/Palmer
            Antarctica/Rothera Atlantic/Stanley Brazil/East Etc/GMT+3 = -10800 0;
            America/Asuncion = -14400 1 1728187200 -10800;
            America/Atikokan America/Bogota America/Cancun America/Cayman America/Coral_Harbour America/Eirunepe
            America/Guayaquil America/Jamaica America/Lima America/Panama America/Porto_Acre America/Rio_Branco
            Brazil/Acre Etc/GMT+5 Jamaica SystemV/EST5 = -18000 0;
            America/Bahia_Banderas America/Belize America/Chihuahua America/Costa_Rica America/El_Salvador
            America/Guatemala America/Managua America/Merida America/Mexico_City America/Monterrey America/Regina
            America/Swift_Current America/Tegucigalpa Canada/Saskatchewan Etc/GMT+6 Mexico/General Pacific/Galapagos
            SystemV/CST6 = -21600 0;
            America/Boise America/Cambridge_Bay America/Ciudad_Juarez America/Denver America/Edmonton America/Inuvik
            America/Shiprock America/Yellowknife Canada/Mountain MST7MDT Navajo US/Mountain = -21600 1 1730620800 -25200
            3 8 7 7200 1 -25200 -25200 -21600 11 1 7 7200 1 -25200 -21600 -25200;
            America/Chicago America/Indiana/Knox America/Indiana/Tell_City America/Knox_IN America/Matamoros
            America/Menominee America/North_Dakota/Beulah America/North_Dakota/Center America/North_Dakota/New_Salem
            America/Ojinaga America/Rainy_River America/Rankin_Inlet America/Resolute America/Winnipeg CST6CDT
            Canada/Central US/Central US/Indiana-Starke = -18000 1 1730617200 -21600 3 8 7 7200 1 -21600 -21600 -18000
            11 1 7 7200 1 -21600 -18000 -21600;
            America/Coyhaique = -14400 1 1725768000 -10800;
            America/Creston America/Dawson America/Dawson_Creek America/Fort_Nelson America/Hermosillo America/Mazatlan
            America/Phoenix America/Whitehorse Canada/Yukon Etc/GMT+7 Mexico/BajaSur SystemV/MST7 US/Arizona = -25200 0;
            America/Detroit America/Fort_Wayne America/Grand_Turk America/Indiana/Indianapolis America/Indiana/Marengo
            America/Indiana/Petersburg America/Indiana/Vevay America/Indiana/Vincennes America/Indiana/Winamac
            America/Indianapolis America/Iqaluit America/Kentucky/Louisville America/Kentucky/Monticello
            America/Louisville America/Montreal America/Nassau America/New_York America/Nipigon America/Pangnirtung
            America/Port-au-Prince America/Thunder_Bay America/Toronto Canada/Eastern EST5EDT US/East-Indiana US/Eastern
            US/Michigan = -14400 1 1730613600 -18000 3 8 7 7200 1 -18000 -18000 -14400 11 1 7 7200 1 -18000 -14400
            -18000;
            America/Ensenada America/Los_Angeles America/Santa_Isabel America/Tijuana America/Vancouver Canada/Pacific
            Mexico/BajaNorte PST8PDT US/Pacific = -25200 1 1730624400 -28800 3 8 7 7200 1 -28800 -28800 -25200 11 1 7
            7200 1 -28800 -25200 -28800;
            America/Glace_Bay America/Goose_Bay America/Halifax America/Moncton America/Thule Atlantic/Bermuda
            Canada/Atlantic = -10800 1 1730610000 -14400 3 8 7 7200 1 -14400 -14400 -10800 11 1 7 7200 1 -14400 -10800
            -14400;
            America/Godthab America/Nuuk = -3600 1 1729990800 -7200 3 25 7 3600 0 -7200 -7200 -3600 10 25 7 3600 0 -7200
            -3600 -7200;
            America/Havana Cuba = -14400 1 1730610000 -18000 3 8 7 0 2 -18000 -18000 -14400 11 1 7 0 2 -18000 -14400
            -18000;
            America/Miquelon = -7200 1 1730606400 -10800 3 8 7 7200 1 -10800 -10800 -7200 11 1 7 7200 1 -10800 -7200
            -10800;
            America/Noronha Atlantic/South_Georgia Brazil/DeNoronha Etc/GMT+2 = -7200 0;
            America/Santiago Chile/Continental = -14400 1 1725768000 -10800 4 2 7 10800 0 -14400 -10800 -14400 9 2 7
            14400 0 -14400 -14400 -10800;
            America/Scoresbysund = -3600 3 1729990800 -7200 13305600 -3600 18144000 -7200 3 25 7 3600 0 -7200 -7200
            -3600 10 25 7 3600 0 -7200 -3600 -7200;
            America/St_Johns Canada/Newfoundland = -9000 1 1730608200 -12600 3 8 7 7200 1 -12600 -12600 -9000 11 1 7
            7200 1 -12600 -9000 -12600;
            Antarctica/Casey Asia/Brunei Asia/Choibalsan Asia/Chongqing Asia/Chungking Asia/Harbin Asia/Hong_Kong
            Asia/Irkutsk Asia/Kuala_Lumpur Asia/Kuching Asia/Macao Asia/Macau Asia/Makassar Asia/Manila Asia/Shanghai
            Asia/Singapore Asia/Taipei Asia/Ujung_Pandang Asia/Ulaanbaatar Asia/Ulan_Bator Australia/Perth
            Australia/West Etc/GMT-8 Hongkong PRC Singapore = 28800 0;
            Antarctica/Davis Asia/Bangkok Asia/Barnaul Asia/Ho_Chi_Minh Asia/Hovd Asia/Jakarta Asia/Krasnoyarsk
            Asia/Novokuznetsk Asia/Novosibirsk Asia/Phnom_Penh Asia/Pontianak Asia/Saigon Asia/Tomsk Asia/Vientiane
            Etc/GMT-7 Indian/Christmas = 25200 0;
            Antarctica/DumontDUrville Asia/Ust-Nera Asia/Vladivostok Australia/Brisbane Australia/Lindeman
            Australia/Queensland Etc/GMT-10 Pacific/Chuuk Pacific/Guam Pacific/Port_Moresby Pacific/Saipan Pacific/Truk
            Pacific/Yap = 36000 0;
            Antarctica/Macquarie Australia/ACT Australia/Canberra Australia/Currie Australia/Hobart Australia/Melbourne
            Australia/NSW Australia/Sydney Australia/Tasmania Australia/Victoria = 36000 1 1728144000 39600 4 1 7 7200 2
            36000 39600 36000 10 1 7 7200 2 36000 36000 39600;
            Antarctica/Mawson Antarctica/Vostok Asia/Almaty Asia/Aqtau Asia/Aqtobe Asia/Ashgabat Asia/Ashkhabad
            Asia/Atyrau Asia/Dushanbe Asia/Karachi Asia/Oral Asia/Qostanay Asia/Qyzylorda Asia/Samarkand Asia/Tashkent
            Asia/Yekaterinburg Etc/GMT-5 Indian/Kerguelen Indian/Maldives = 18000 0;
            Antarctica/McMurdo Antarctica/South_Pole NZ Pacific/Auckland = 43200 1 1727532000 46800 4 1 7 7200 2 43200
            46800 43200 9 24 7 7200 2 43200 43200 46800;
            Antarctica/Troll = 7200 1 1729990800 0 3 25 7 3600 0 0 0 7200 10 25 7 3600 0 0 7200 0;
            Asia/Anadyr Asia/Kamchatka Etc/GMT-12 Kwajalein Pacific/Fiji Pacific/Funafuti Pacific/Kwajalein
            Pacific/Majuro Pacific/Nauru Pacific/Tarawa Pacific/Wake Pacific/Wallis = 43200 0;
            Asia/Baku Asia/Dubai Asia/Muscat Asia/Tbilisi Asia/Yerevan Etc/GMT-4 Europe/Astrakhan Europe/Samara
            Europe/Saratov Europe/Ulyanovsk Indian/Mahe Indian/Mauritius Indian/Reunion = 14400 0;
            Asia/Beirut = 10800 1 1729976400 7200 3 25 7 0 1 7200 7200 10800 10 25 7 0 1 7200 10800 7200;
            Asia/Bishkek Asia/Dacca Asia/Dhaka Asia/Kashgar Asia/Omsk Asia/Thimbu Asia/Thimphu Asia/Urumqi Etc/GMT-6
            Indian/Chagos = 21600 0;
            Asia/Calcutta Asia/Colombo Asia/Kolkata = 19800 0;
            Asia/Chita Asia/Dili Asia/Jayapura Asia/Khandyga Asia/Pyongyang Asia/Seoul Asia/Tokyo Asia/Yakutsk Etc/GMT-9
            Japan Pacific/Palau ROK = 32400 0;
            Asia/Famagusta Asia/Nicosia EET Europe/Athens Europe/Bucharest Europe/Chisinau Europe/Helsinki Europe/Kiev
            Europe/Kyiv Europe/Mariehamn Europe/Nicosia Europe/Riga Europe/Sofia Europe/Tallinn Europe/Tiraspol
            Europe/Uzhgorod Europe/Vilnius Europe/Zaporozhye = 10800 1 1729990800 7200 3 25 7 3600 0 7200 7200 10800 10
            25 7 3600 0 7200 10800 7200;
            Asia/Gaza Asia/Hebron = 10800 187 1729897200 7200 14518800 10800 16930800 7200 13309200 10800 18140400 7200
            13309200 10800 18745200 7200 12704400 10800 18745200 7200 12704400 10800 18745200 7200 13309200 10800
            18140400 7200 13309200 10800 18140400 7200 13309200 10800 18745200 7200 12704400 10800 18745200 7200
            12704400 10800 18745200 7200 12704400 10800 18745200 7200 13309200 10800 17535600 7200 13914000 10800
            16930800 7200 14518800 10800 15721200 7200 15728400 10800 15116400 7200 16333200 10800 13906800 7200 4237200
            10800 601200 7200 13309200 10800 12697200 7200 3632400 10800 1810800 7200 13309200 10800 12092400 7200
            3632400 10800 2415600 7200 13309200 10800 10882800 7200 4237200 10800 3020400 7200 13309200 10800 10278000
            7200 3632400 10800 4834800 7200 12704400 10800 9673200 7200 3632400 10800 5439600 7200 12704400 10800
            8463600 7200 4237200 10800 6044400 7200 13309200 10800 7254000 7200 3632400 10800 7254000 7200 13309200
            10800 6044400 7200 4237200 10800 7858800 7200 13309200 10800 5439600 7200 3632400 10800 9673200 7200
            12704400 10800 4834800 7200 3632400 10800 10278000 7200 12704400 10800 3625200 7200 4237200 10800 10882800
            7200 13309200 10800 2415600 7200 3632400 10800 12092400 7200 13309200 10800 1206000 7200 4237200 10800
            12697200 7200 13309200 10800 601200 7200 4237200 10800 13302000 7200 16938000 10800 15116400 7200 15728400
            10800 15721200 7200 14518800 10800 16930800 7200 13914000 10800 17535600 7200 13309200 10800 18140400 7200
            13309200 10800 18745200 7200 12704400 10800 18745200 7200 12704400 10800 18745200 7200 12704400 10800
            18745200 7200 13309200 10800 18140400 7200 13309200 10800 18140400 7200 13309200 10800 18745200 7200
            12704400 10800 18745200 7200 12704400 10800 18140400 7200 13914000 10800 16930800 7200 14518800 10800
            16326000 7200 15123600 10800 15116400 7200 16333200 10800 14511600 7200 3632400 10800 601200 7200 12704400
            10800 13906800 7200 3632400 10800 1206000 7200 12704400 10800 12697200 7200 4237200 10800 1810800 7200
            13309200 10800 11487600 7200 3632400 10800 3020400 7200 13309200 10800 10278000 7200 4237200 10800 3625200
            7200 13309200 10800 9673200 7200 4237200 10800 4834800 7200 12704400 10800 9068400 7200 3632400 10800
            6044400 7200 12704400 10800 7858800 7200 4237200 10800 6649200 7200 13309200 10800 6649200 7200 3632400
            10800 7858800 7200 13309200 10800 6044400 7200 3632400 10800 8463600 7200 13309200 10800 4834800 7200
            4237200 10800 9068400 7200 13309200 10800 4230000 7200 3632400 10800 10882800 7200 12704400 10800 3020400
            7200 4237200 10800 11487600 7200 12704400 10800 2415600 7200 4237200 10800 12092400 7200 13309200 10800
            1206000 7200 3632400 10800 13302000 7200 13309200 10800 18140400 7200 3 24 6 7200 1 7200 7200 10800 10 24 6
            7200 1 7200 10800 7200;
            Asia/Jerusalem Asia/Tel_Aviv Israel = 10800 1 1729983600 7200 3 23 5 7200 1 7200 7200 10800 10 25 7 7200 1
            7200 10800 7200;
            Asia/Kabul = 16200 0;
            Asia/Kathmandu Asia/Katmandu = 20700 0;
            Asia/Magadan Asia/Sakhalin Asia/Srednekolymsk Etc/GMT-11 Pacific/Bougainville Pacific/Efate
            Pacific/Guadalcanal Pacific/Kosrae Pacific/Noumea Pacific/Pohnpei Pacific/Ponape = 39600 0;
            Asia/Rangoon Asia/Yangon Indian/Cocos = 23400 0;
            Asia/Tehran Iran = 12600 0;
            Atlantic/Azores = 0 1 1729990800 -3600 3 25 7 3600 0 -3600 -3600 0 10 25 7 3600 0 -3600 0 -3600;
            Atlantic/Canary Atlantic/Faeroe Atlantic/Faroe Atlantic/Madeira Eire Europe/Belfast Europe/Dublin
            Europe/Guernsey Europe/Isle_of_Man Europe/Jersey Europe/Lisbon Europe/London GB GB-Eire Portugal WET = 3600
            1 1729990800 0 3 25 7 3600 0 0 0 3600 10 25 7 3600 0 0 3600 0;
            Atlantic/Cape_Verde Etc/GMT+1 = -3600 0;
            Australia/Adelaide Australia/Broken_Hill Australia/South Australia/Yancowinna = 34200 1 1728145800 37800 4 1
            7 7200 2 34200 37800 34200 10 1 7 7200 2 34200 34200 37800;
            Australia/Darwin Australia/North = 34200 0;
            Australia/Eucla = 31500 0;
            Australia/LHI Australia/Lord_Howe = 37800 1 1728142200 39600 4 1 7 7200 1 37800 39600 37800 10 1 7 7200 1
            37800 37800 39600;
            Chile/EasterIsland Pacific/Easter = -21600 1 1725768000 -18000 4 2 7 10800 0 -21600 -18000 -21600 9 2 7
            14400 0 -21600 -21600 -18000;
            Etc/GMT+10 Pacific/Honolulu Pacific/Johnston Pacific/Rarotonga Pacific/Tahiti SystemV/HST10 US/Hawaii =
            -36000 0;
            Etc/GMT+11 Pacific/Midway Pacific/Niue Pacific/Pago_Pago Pacific/Samoa US/Samoa = -39600 0;
            Etc/GMT+12 = -43200 0;
            Etc/GMT+8 Pacific/Pitcairn SystemV/PST8 = -28800 0;
            Etc/GMT+9 Pacific/Gambier SystemV/YST9 = -32400 0;
            Etc/GMT-13 Pacific/Apia Pacific/Enderbury Pacific/Fakaofo Pacific/Kanton Pacific/Tongatapu = 46800 0;
            Etc/GMT-14 Pacific/Kiritimati = 50400 0;
            NZ-CHAT Pacific/Chatham = 45900 1 1727532000 49500 4 1 7 9900 2 45900 49500 45900 9 24 7 9900 2 45900 45900
            49500;
            Pacific/Marquesas = -34200 0;
            Pacific/Norfolk = 39600 1 1728140400 43200 4 1 7 7200 2 39600 43200 39600 10 1 7 7200 2 39600 39600 43200;
            SystemV/AST4ADT = -10800 1 1730005200 -14400 4 24 7 7200 1 -14400 -14400 -10800 10 25 7 7200 1 -14400 -10800
            -14400;
            SystemV/CST6CDT = -18000 1 1730012400 -21600 4 24 7 7200 1 -21600 -21600 -18000 10 25 7 7200 1 -21600 -18000
            -21600;
            SystemV/EST5EDT = -14400 1 1730008800 -18000 4 24 7 7200 1 -18000 -18000 -14400 10 25 7 7200 1 -18000 -14400
            -18000;
            SystemV/MST7MDT = -21600 1 1730016000 -25200 4 24 7 7200 1 -25200 -25200 -21600 10 25 7 7200 1 -25200 -21600
            -25200;
            SystemV/PST8PDT = -25200 1 1730019600 -28800 4 24 7 7200 1 -28800 -28800 -25200 10 25 7 7200 1 -28800 -25200
            -28800;
            SystemV/YST9YDT = -28800 1 1730023200 -32400 4 24 7 7200 1 -32400 -32400 -28800 10 25 7 7200 1 -32400 -28800
            -32400;
            """;

    private static final Splitter WORDS = Splitter.on(CharMatcher.anyOf(" \n")).omitEmptyStrings();

    private LegacyTimeZones() {}

    /** Returns null for an offset, which needs no rules, and for a name that is newer than the table. */
    public static @Nullable TimeZoneRules findRules(String zoneName) {
        return Splitter.on(';')
                .splitToStream(TABLE)
                .filter(entry -> entry.contains(zoneName))
                .map(entry -> Splitter.on('=').splitToList(entry))
                .filter(sides -> WORDS.splitToList(sides.getFirst()).contains(zoneName))
                .map(sides -> new TimeZoneRules(
                        zoneName,
                        WORDS.splitToStream(sides.getLast()).map(Long::valueOf).toList()))
                .findFirst()
                .orElse(null);
    }
}
